# Three liars can spread a cut that one honest server obeyed before a hold

Open. It is a limit of what can be known.

**Kind.** Saved entries can be lost.

**Effect.** If one honest server has obeyed a cut before a legal hold came, three liars can take that cut to all. To the others it looks like last week's cut, which a new disk must obey.

**Shown by.** `TestACutThatOneHonestServerObeyedBeforeAHoldDoesNotSpread`.

**How it showed.** One honest server obeyed a cut, and three liars showed that cut too. The other six got a legal hold first. All six then deleted the epochs that were on hold.

**Cause.** A server obeys a cut that a hold contests if four peers show it.

**Why no rule mends it.** Four honest servers with last week's cut show the same, and a new disk must obey those (`TestAWipedServerGetsTheCutsFromBeforeAHold`). The honest server did nothing wrong either, since there was no hold when it deleted.
A cut that comes [after the hold](cut-just-after-a-hold.md) is obeyed by no honest server.

**Test.** `TestACutThatOneHonestServerObeyedBeforeAHoldDoesNotSpread` in `internal/server` is expected to fail.

**Found by** someone whom this entry did not record when it was written.

**In detail.** A cut that reaches some servers before a legal hold has reached seven may be obeyed by those and not by others. The log says so, and one to three such servers count as down for that life.
If an honest server is among them, three liars can take the cut to all. This is a limit of what can be known: that server has deleted before there was a hold, and to the others
it and the liars look just like four honest servers with last week's cut, which a new disk must obey. A cut that comes [after the hold](cut-just-after-a-hold.md) is obeyed by no honest server. (`TestACutThatOneHonestServerObeyedBeforeAHoldDoesNotSpread`)
