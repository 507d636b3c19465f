# An upload's last journal records can be repeated without a finding

Limit. [The limits](../../docs/limits.md#what-cannot-be-told-apart) state it, and its test demands the answer that is true of both histories.

**Effect.** If a machine uploads only the records of its very last instant again, into the same file, they are in the stream twice with no finding. Nothing is lost.

**Shown by.** `TestALastRecordThatIsUploadedAgainCannotBeToldFromAnEqualOne`.

**Cause.** journald gives one time to all the lines that it reads together, and the collector numbers each record anew. So these two histories leave the same records in the collector's file:

1. A program writes one line twice with one call, and the machine uploads both records.
2. The program writes the line once, and the machine uploads that record twice.

Passing over the second record would lose a line in the first history, and a note would be a false finding in plain use. So the stream has what the collector's file has. We know of no fix.

**Found by** the developer of [the fix for other repeated uploads](journal-record-uploaded-again.md).

**The argument was checked** by an independent tester, by reading. It is sound for a reader of the collector's file.
