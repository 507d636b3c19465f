# A purged version stays behind a delete marker

Open.

**Kind.** Security.

**Effect.** If a remote object was deleted and put back from a bad copy, a purge leaves its older version in the bucket.

**Shown by.** No marked test yet.

**Found by** an independent tester.

**Evidence.** It showed twice on the programs. Those of 77ee9e86 do not have it.

**Cause.** By reading, `removeNewest` uncovers the delete marker, so the older version is never listed. It came with [an earlier fix](mend-removes-the-sound-version.md).

**What is left to try.** No fix has been tried.
