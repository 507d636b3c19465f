# Refusals during a slow sync used up the room for notes

Fixed.

**How it showed.** With one sync of two seconds, `TestAFloodOfOneInputBlindsNoOther` still failed in four runs of five. The stream said that an input had been unreadable, although it had only been slowed.
That test writes to a real disk, so a busy machine could fail it. This has not been shown with real processes, whose longer linger needs a far longer sync.

**Cause.** [Entries leave room to notes and counts](test-of-a-flood-needs-a-quick-disk.md). But a flood that is being refused got a batch for its count in each linger, and those used that room up.

**Fix.** While room is low and the disk has more to give, a count waits for company, as it does [behind a long backlog](refusals-lengthen-a-backlog.md).

**Cost.** Such a count is sealed up to half a second later. Two batches a second still use up the room if one sync takes six seconds or more, and the stream then says that the count has waited.

**Test.** `TestRefusalsDuringASlowSyncLeaveRoomForNotes` in `emitter`.

**Found by** a tester who attacked the fix for the room that is left to notes.
