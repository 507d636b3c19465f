# A flood that is held back lengthens the backlog with its refusals

Fixed.

**How it showed.** With a linger of 5 ms, a flood of 15 s left about 3,000 batches without entries ahead of a quiet input's entry. That waited 4.6 s where its backlog needs 2.5, and over 10 s on a busy machine.

**Cause.** A count of refusals got a batch of its own after each linger, for as long as the buffer had room. A flood that is [held back early](flood-in-an-outage.md) leaves that room.

**Fix.** Behind more than 4 MiB of backlog, a batch that has only a count waits up to half a second longer for an entry.

**Cost.** A crash can then lose half a second more of that count. The first refusal's `dropped` note is still sealed at once.

**Test.** `TestAFloodThatIsHeldBackDoesNotAddABatchInEachLinger`.

**Found by** someone whom this entry did not record when it was written.
