# A server that has lost its bucket keeps the indexes of what was in it

Open.

**How it shows.** All that the lost objects had is repaired, and their segments stay until all in them has expired. Their indexes take 0.3% of what was lost, and each start reads them again
before the server [counts towards the margin](bug-margin-with-missing-objects.md). Nothing is lost, and no answer is wrong.

**Cause.** The store cannot tell a bucket that is gone from one whose name is mistyped, so it deletes nothing for a missing object.

**What was tried.** We built a store that drops such a segment once no stream awaits anything. The test then passes. But with a mistyped name, what is repaired moves to the wrong bucket, and correcting the name then lost both copies.
`TestWhatIsRepairedUnderAMistypedPrefixDoesNotReplaceItsOriginal` shows that, and the change was taken out again.
So a fix needs the operator's word that the bucket is gone. Today that is given by refilling the server from an empty disk.

**Test.** `TestALostBucketIsForgottenOnceAllOfItIsRepaired` in `internal/server/store`, expected to fail.

**Found by** someone whom this entry did not record when it was written.
