# A server that has lost its bucket keeps the indexes of what was in it

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** A server that has lost its bucket keeps the lost indexes until they expire, and reads them again at each start.

**Breaks.** 42.

**Shown by.** `TestALostBucketIsForgottenOnceAllOfItIsRepaired`.

**How it shows.** All that the lost objects had is repaired, and their segments stay until all in them has expired. Their indexes take 0.3% of what was lost, and each start reads them again
before the server [counts towards the margin](margin-with-missing-objects.md). Nothing is lost, and no answer is wrong.

**Cause.** The store cannot tell a bucket that is gone from one whose name is mistyped, so it deletes nothing for a missing object.

**What was tried.** We built a store that drops such a segment once no stream awaits anything. The test then passes. But with a mistyped name, what is repaired moves to the wrong bucket, and correcting the name then lost both copies.
`TestWhatIsRepairedUnderAMistypedPrefixDoesNotReplaceItsOriginal` shows that, and the change was taken out again.
So a fix needs the operator's word that the bucket is gone. Today that is given by refilling the server from an empty disk.

**Test.** `TestALostBucketIsForgottenOnceAllOfItIsRepaired` in `internal/server/store`, expected to fail.

**Found by** someone whom this entry did not record when it was written.

**In detail.** A server that has lost its bucket does not forget what was in it. While it refills, what it repairs pushes its recent segments out to the remote store, which is slower to read.
The lost segments' indexes stay until nothing in them is wanted, and each start reads again what they covered. If they list something that
cannot be repaired, the server's statements about that host do not count, it consents to no cut of that life, and it is out of the margin, until seven peers have shown that it was never saved. (`TestALostBucketIsForgottenOnceAllOfItIsRepaired`)
