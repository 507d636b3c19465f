# An epoch's secret could stay on the heap after its use

Fixed.

**Found by** a review, which only read.

**Cause.** What is put on the heap is wiped only when the collector has run.

**Fix.** Since e03f884d every use of the secret is on the stack, as for [the keys that wrap it](first-epoch-ticket-keys.md). This entry was written later, and wrongly called the bug open.

**How that was checked.** The real `emit` was stopped as soon as its first checkpoint had reached a server, and all its memory was searched for the secret and the ten key shares. None was found in 50 runs, 20 of them with `GOGC=400`.
With that setting, a build that left one copy of the secret on the heap was caught in ten runs of ten. That search is not kept as a test, since a signal can leave a copy of any key in use, as [the threat model](../../docs/threat-model.md) says.

**Test.** `TestTheEpochSecretIsNeverOnTheHeap`.
