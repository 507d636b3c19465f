# A lost tail is `open` or `intact` although the host's signed headers prove the loss

Fixed.

**How it showed.** Seven servers were put back to old disks, and three prompt ones held a host's second run with its stop. Of 60 rebuilds, 27 said `intact` and 33 `open`. None named the 900 lost entries.
And a rebuild that had the signed stop in hand said only that the host might be running.

**Cause.** What seven servers denied was dropped before anybody asked for its signature, so the verdict depended on who answered first. And only the receipts file could make a truncation of a tail,
although the host's headers say how far it had been saved.

**Fix.** Before it reads anything, a rebuild gives the last three statements a moment. It asks each server that claims more than four do for that checkpoint and its last headers. Since this signed end
comes first, whatever it calls saved was saved before the reading, and is either found or `truncated`. The same goes for unopened headers up to the horizon. A life that only those servers name is found in the same way.

**Cost.** Evidence has a new kind of record. A silent server costs each host about 0.35 s, which the hosts of a round spend side by side, and a liar twice that. A running host takes up to three small questions more.
A signed checkpoint after a clean stop now always makes the verdict `open`, even if it reached only one server.

**What remains.** If all who hold the end are slower than that, or silent, the rebuild sees what it would see if the host had never written it.

**Tests.** `TestALossThatThreeServersCanProveIsNotIntact` in `test`. In `rebuild`, `TestATailThatSignedHeadersShowToBeSavedIsNotAnOpenEnd`, `TestWhatThreeServersShowOfATailDecidesItsVerdict` and
`TestWhatIsSavedBetweenTheStatementsIsReadAndNotTruncated`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
