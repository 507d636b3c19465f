# A window in which every entry was refused was intact

Fixed.

**How it showed.** With four servers down, a program that used package `emitter` had 4,600 entries refused in twelve seconds. A rebuild of that
window said "intact, 0 entries proven", and nothing else. The same went for entries that waited, for a named input, and for a full disk.

**Cause.** A count of refusals and a source note have only the time of their batch. Without room for entries there is none for that batch,
so they were dated after the window. Only the adapters of `emit` noticed an input that waits.

**Fix.** Whatever had to wait for room, the next batch says since when, in an `unreadable` note (`internal/host/batching/late.go`). Every batch
has a place and room on the disk for that note, so the first batch after a window speaks for all of it. An entry that waits for ten seconds is now
noticed where it waits.

**Cost.** Each open batch reserves 216 bytes more on the disk, and carries 15 other source notes in place of 16. A window that ends within 15 s of
such a note is open. No format changes. The lab's checker accepts that note only beside the count of a refusal, and that verdict only within the note's reach.
It demands that a window around a refusal has the count or is open.

**Tests.** `TestAWindowInWhichTheBufferWasFullIsNotJustIntact`, and `TestAWindowInWhichNothingFoundRoomIsOpen` for sixteen ways of having no room. `TestAWaitThatSpansTheTurnOfAnEpochOpensTheWindow` is for a note that comes an epoch later.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
