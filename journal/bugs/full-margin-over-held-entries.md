# The margin was full over held entries that only four servers had

Fixed.

**Found by** an independent tester.

**How it showed.** Six servers obeyed a cut, and four got a hold first. A rebuild proved the held entries, and `status --wait` gave the full margin. One new disk then lost them. That breaks promises 6 and 39.

**Cause.** A server compared nothing below its own cut, and so counted as whole.

**Fix.** A server notes which peers list epochs below a cut of its own that a hold contests. While four may keep them, it is out of the margin, fails `/readyz`, and has a note in `status`.
Peers that are out of touch count towards the four once one lists them, so a restart while a keeper is away ends no doubt. Three liars alone cannot raise the note.

Leaving out every server with a contested cut would have been simpler. But a hold contests all earlier cuts, so that would alarm after nearly every hold.

**Cost.** One look at memory for each stream of a peer's list. `status --wait` fails until [the six are refilled](held-entries-are-not-refilled.md).

**Test.** `TestAServerThatHasErasedWhatOthersKeepOnHoldIsOutOfTheMargin` and `TestThreeServersThatKeepWhatWasCutTakeNobodyOutOfTheMargin` in `internal/server`.
