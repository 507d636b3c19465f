# A server that missed a purge's suspension could claim what it had punched out

Open. It is fixed unless the server stops just as it learns of the later order, or has lost its copy of the cluster file.

**Found by** a tester who attacked the fix for [a suspended purge](bug-suspended-purge-is-not-refilled.md).

**How it showed.** A server obeys a purge, and is then away while a join suspends it, the hold is released, and the life is purged from a later epoch. It then claims the epochs
in between, which it has punched out, until its scrub comes round. With three such servers the margin was full, but they and a fourth gave 5,000 of 15,000 entries. That breaks promises 6 and 39.

**Cause.** The store [looked for holes](bug-holes-of-a-suspended-purge.md) only under an order that was suspended.

**Fix.** It also looks when an order takes less than the one before it. At a start, the one before is in the data folder's copy of the cluster file.

**What is left.** That copy is then replaced, and the store keeps no note that it has yet to look. So if it stops before it has read and mended the stream, or had lost that copy, the holes are still left to the scrub.
A note on the disk would mend that, and none was built. To read what is left of every purged life at each start would too, but after a large breach that could keep a server from being ready for hours.

**Cost.** One more reading of what is left of that life.

**Tests.** `TestAStoreThatMissesASuspensionDoesNotVouchForWhatItHasPunchedOut` in `internal/server/store`. `TestAStoreThatIsStoppedAsItLearnsOfANarrowerPurgeStillFindsItsHoles` there is expected to fail.
