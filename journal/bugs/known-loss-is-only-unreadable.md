# Lines that the emitter knew to be lost were sealed only as `unreadable`

Fixed.

**Found by** an independent tester.

**How it showed.** A daemon kept writing to a removed log after a restart. A search of a later time exited with 0. So did one over a stop that had hung up on a waiting syslog sender.

**Cause.** `unreadable` means a delay, and `search` counts it as no loss. A loss that went on was sealed as `lost` once and then as `unreadable`, to keep reports short. The listeners used it for connections that they never read.

**Fix.** Whatever is known to be lost is sealed as a loss, at its own time. Each second with a write to an unread file gets `lost`. A client that is never read gets `dropped`, also if descriptors have run out.
We looked at every other note of `unreadable`. One more hid a loss: a log's name that leads to a device, such as `/dev/null`. That now gets `lost` when it begins, when it ends and at a stop, and a window that ends in between is `open`.
At first only its end had the note, which an independent tester avoided with a stop.

**Cost.** A batch a second while such a writer goes on. A report lists the first of those findings, and counts the rest.

**Test.** `TestALossThatGoesOnIsSealedAsALossEachTime`.
