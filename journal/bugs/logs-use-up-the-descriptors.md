# Followed logs used up the file descriptors, and `emit` died after each start

Fixed.

**How it showed.** Under `ulimit -n 1024`, a pattern matched 1,020 logs. `emit` exited with 1 at its next spool file.

**Cause.** The bounds on open logs, journal files and clients ignored the process's limit.

**Fix.** A log or a journal file is kept only if its descriptor is in the lowest three quarters, and a client in the lowest seven eighths. Others make their input `unreadable`.
The kernel gives out the lowest free number, so this needs no count. Rotated logs are closed once half the limit is in use.

Refused logs could still [take the reserve for a moment](refused-logs-take-the-reserve.md). The fix of that has lowered both bounds by a sixteenth.

**Test.** `TestLogsThatComeBackOrChangeUnseenAreNoted`, in the case `descriptors`.

**Found by** an independent tester.
