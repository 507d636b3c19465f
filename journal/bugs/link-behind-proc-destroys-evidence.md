# A rebuild through a link behind `/proc` overwrote the earlier evidence

Fixed.

**Found by** an independent tester, who tried to break [the fix for `/dev/shm`](link-in-shared-memory-passed-for-a-device.md).

**How it showed.** `rebuild --evidence /proc/PID/root/case/link`, which names a container's file, emptied the link's target and exited with 0.

**Cause.** Every link under `/proc/` passed for the name of a descriptor, and was written directly.

**Fix.** Such a name is refused for evidence, with exit code 2, if it leads to a file that is not empty. To resolve it like other links could find another file than the kernel does, since `root` reads as `/` also for a container.

**Test.** `TestALinkBehindProcDestroysNoEvidence`.
