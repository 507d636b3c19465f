# `watch --once` called a crash loop `running`

Fixed.

**Found by** an independent tester.

**How it showed.** An emitter crashed every few seconds, and saved no entry for five times `--quiet-after`. A new watcher exited with 0. That breaks promise 81.

**Cause.** To date the last entry, it looked back one epoch for each minute. But each start opens an epoch too.

**Fix.** It looks four times as far each time, until it meets an entry, an epoch that is old enough, or the first one.

**Cost.** A few more questions for such a host, at the first look.

**Test.** `TestANewWatcherFindsACrashLoopQuiet`.
