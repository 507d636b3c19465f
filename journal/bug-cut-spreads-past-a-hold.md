# Three liars can spread a cut that one honest server obeyed before a hold

Open. It is a limit of what can be known.

**How it showed.** One honest server obeyed a cut, and three liars showed that cut too. The other six got a legal hold first. All six then deleted the epochs that were on hold.

**Cause.** A server obeys a cut that a hold contests if four peers show it.

**Why no rule mends it.** Four honest servers with last week's cut show the same, and a new disk must obey those (`TestAWipedServerGetsTheCutsFromBeforeAHold`). The honest server did nothing wrong either, since there was no hold when it deleted.
A cut that comes [after the hold](bug-cut-just-after-a-hold.md) is obeyed by no honest server.

**Test.** `TestACutThatOneHonestServerObeyedBeforeAHoldDoesNotSpread` in `internal/server` is expected to fail.

**Found by** someone whom this entry did not record when it was written.
