# Lines that were added to a removed log after it was closed left later windows intact

Open. Part of it is fixed.

**Effect.** If a log is removed under its writer and the emitter is then restarted, the writer's further lines are not read. The stop has a `lost` finding, which later windows do not show.

**Breaks.** 10.

**Kind.** Lines can be lost before they are sealed.

**How it showed.** By the code: a log is removed under a writer that then pauses for ten minutes or more. The follower closed the file with one note, and later windows had none.

**Found by** a review.

**Cause.** Only closing a removed file shows whether it has a writer, and nothing watched it afterwards.

**Fix.** The kernel goes on watching it. A write gives a `lost` note, and the input is unreadable until the writer has closed the file. All watches share one instance of inotify, of which a user has 128.

**Shown by.** `TestAWriteToARemovedFileShowsAfterItWasClosed` passes. `TestAWriteToARemovedLogIsNotedAfterARestart` shows what is left.
