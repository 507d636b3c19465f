# Under Object Lock, each expiry locks the rest of an object anew

Open in part. A plain expiry no longer does it.

**Kind.** Security.

**Effect.** Under Object Lock, old entries that a refill uploads, or that a large hold keeps on a filling disk, are locked anew, and so outlast the retention.

**What to do.** Allow for that in the bucket. `status` says so once those entries have expired.

**Shown by.** No marked test. `TestMuchThatAnExpiryLeavesMovesFromAFillingDiskAlthoughItIsLockedAnew` shows the move that causes it.

**How it showed.** The retention was 90 days and the bucket locked for 80, as the guide asks. On day 160 the bucket still had most of day 0, locked until day 171. From day 98 on, `status` said that the remote store fails, and a real failure would have hidden behind that.

**Cause.** Each cut falls inside some object. The store rewrites it, and the rest was old enough to be uploaded again at once. Any refusal to remove a version also counted as a failed move, and slowed the others to one pass a minute.

**Fix.** If the probe shows that the bucket locks, a segment that an expiry has reached moves only when the disks run short. A locked object is tried again each hour, and is a fault only if it has expired records. So the object of a failed move raises no alarm.

**What is not covered.** A server that is refilled uploads old entries late, since its disks cannot hold them. Their lock then outlasts the retention, and `status` says so.

**A wrong first fix.** Such segments stayed until only an eighth of the data folder's disk was free. A tester placed a large hold, and the disk filled past the quarter at which hosts are held back. Now a filling disk keeps at most a 32nd of itself back.

**Cost.** What a legal hold keeps past its expiry stays on the disks for as long as they have room. Beyond that it is locked anew.

**Test.** `TestWhatAnExpiryLeavesIsNotLockedAnew`, `TestMuchThatAnExpiryLeavesMovesFromAFillingDiskAlthoughItIsLockedAnew` and `TestALockIsAFaultOnlyIfItKeepsWhatHasExpired` in `internal/server/store`.

**Found by** an independent tester.
