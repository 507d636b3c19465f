# The margin is full over held entries that only four servers have

Open.

**Kind.** Saved entries can be lost.

**Effect.** If six servers obey a cut and four get a hold first, those four keep the entries and `status` shows a full margin. One new disk then loses them.

**Breaks.** 6, 39.

**Shown by.** No test yet.

**Found by** an independent tester.

**Cause.** By reading, a server never fetches below its own cut, and counts as whole all the same.

**What is left to try.** Refill below a contested cut while four peers keep those epochs. At the least, leave such a server out of the margin.
