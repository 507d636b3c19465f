# A refused batch lets a rival past a disk that is away

Fixed.

**Found by** an independent tester, from reading. The test below then showed it on one server's ledger. It was not tried on ten servers.

**How it showed.** A thief's checkpoint loses to the host's next batch, which then moves to a disk that goes away. The thief offers a batch of the lost checkpoint, and is refused. His next checkpoint then got a vote,
although it takes numbers that are on that disk. Four such servers and three liars would agree on it. That breaks R43.

**Cause.** A record that has no rival among what is away clears all later records that are no rivals of it. A batch is compared only with its own epoch and later ones, because its checkpoint has been compared with the earlier.
But the clearance was set before anything had checked that the checkpoint still stood.

**Fix.** A batch clears others only while its checkpoint is held, or waits to be agreed.

**Cost.** Each batch whose checkpoint is itself away takes a look at the indexes.

**Test.** `TestABatchWithoutItsCheckpointClearsNoLaterRecord` in `internal/server/ledger`.
