# Lines that were added to a removed log after it was closed left later windows intact

Open. Part of it is fixed.

**Effect.** If a log is removed under its writer and the emitter is then restarted, the writer's further lines are not read. The stop has a `lost` finding. Later windows lack one
while a new log of that name is written just as often, or if a pattern's log was gone after a kill or removed during a stop.

**Breaks.** 10.

**Kind.** Lines can be lost before they are sealed.

**How it showed.** By the code: a log is removed under a writer that then pauses for ten minutes or more. The follower closed the file with one note, and later windows had none.

**Found by** a review.

**Cause.** Only closing a removed file shows whether it has a writer, and nothing watched it afterwards.

**Fix.** The kernel goes on watching it. A write gives a `lost` note, and the input is unreadable until the writer has closed the file. All watches share one instance of inotify, of which a user has 128.
A later run cannot watch the file, but the kernel reports its writes to its folder, under its last name. A position keeps that name until the next boot, for up to 32 logs.
A write that is reported while no file of that name changes gives a `lost` note.

**Options that lost.** The packaged emitter can neither see other programs' open files, nor call fanotify, which would tell two files of one name apart.
To call the input unreadable until the next boot would be a false alarm as soon as the writer has ended.

**What is left.** inotify gives only the name, and merges equal reports. So a write to the new log hides one to the removed log between the same two looks. Only a log's last removed file is watched.

**Shown by.** `TestAWriteToARemovedFileShowsAfterItWasClosed` and `TestAWriteToARemovedLogIsNotedAfterARestart`, whose case `busy-decoy` shows what is left.
