# A server that has lost a disk does not testify for some windows of which that disk had nothing

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** Until a lost disk is repaired, its server's statement does not count for a window that lies in a pause just before an epoch of that disk. With three more servers away, that window is `incomplete`.

**What to do.** Ask again once the disk is repaired, or another server is back.

**Breaks.** 94.

**Shown by.** `TestAWindowBetweenTwoEpochsIsNotAwaited`.

**Found by** a review of the promises, whose words had been narrowed to allow it.

**Evidence.** Only that test shows it, and it was not tried on the programs.

**Cause.** A statement names the first epoch that reaches its window. `Store.AwaitsFor` withholds it if that epoch is lost, even if it lies wholly after the window.

**What is left to try.** Name that epoch from the surviving index, which knows its times. No fix has been tried.
