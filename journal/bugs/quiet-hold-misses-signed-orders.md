# A quiet hold does not stop a deletion that is signed and not yet published

Open.

**Kind.** Saved entries can be lost.

**Effect.** Cuts or a purge that were signed before a quiet hold can still be published, and delete what it covers. Delete the file of cuts, or place the hold without `--quiet`.

**Breaks.** 46.

**Shown by.** `TestAQuietHoldStopsCutsThatAreNotYetPublished`.

**Found by** an independent tester.

**Cause.** `expire publish` goes by the cluster file, which a quiet hold leaves alone.

**What is left to try.** The hold could sign an otherwise unchanged version, which would outdate the cuts. But the authority cannot know whether those are published, so it would nearly always do that, and such a version tells every host of a quiet hold. That would break promise 75.
