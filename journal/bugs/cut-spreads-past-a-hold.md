# Three liars could spread a cut that one honest server obeyed before a hold

Fixed.

**How it showed.** One honest server obeyed a cut, and three liars showed that cut too. The other six got a legal hold first. All six then deleted the epochs that were on hold.

**Cause.** A server obeyed a cut that a hold contests if four peers showed it, and to obey was to erase.

**A wrong guess.** This entry called that a limit of what can be known: four honest servers with last week's cut show the same, and a new disk must obey those.
But a new disk has nothing to erase, so the two histories need not be told apart.

**Fix.** Four peers now only make the server refuse offers below the cut. It keeps what is on hold, and a rebuild reads that: see [the decision](../contested-cuts.md).

**Tests.** `TestACutThatOneHonestServerObeyedBeforeAHoldDoesNotSpread` and `TestNewDisksKeepWhatIsOnHoldBelowAContestedCut` in `internal/server`, and `TestARebuildReadsWhatIsOnHoldBelowAContestedCut` in `test/attack`.

**Found by** someone whom this entry did not record when it was written.
