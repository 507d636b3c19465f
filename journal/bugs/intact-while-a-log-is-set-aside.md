# A rebuild is intact while the servers have set a log aside

Fixed.

**How it showed.** Ten servers started while their newest log was being copied in, or just after root had restored it. A rebuild said `intact` with 50 of 3,050 confirmed entries. A half-copied segment did the same. Nothing was lost.

**Cause.** [The fix for half-copied files](half-copied-file-is-deleted.md) counted such a file only in the server's status. Statements, lists and consents go by repair's state, which was ready, since no peer showed more. A segment counted only from its mend on, and a log not at all if the disk had no room for its note.

**Fix.** A copy counts from the moment at which it is found. It may hold any stream, so the server treats all as it treats one that awaits a missing object: its state is `starting`, its lists do not count, it denies nothing to a peer, and it consents to nothing. It also takes no offer and casts no vote.

Opening another user's log at once was considered, and is not safe. The kernel does not say whether such a file is being written, a log that ends at a commit looks whole, and a start replaces the last log with a copy.

**Cost.** A server takes no writes during such a copy, or for five minutes after the last change of a log that belongs to another user. `chown` ends that wait. A read-only store that has set a log aside needs a restart. Each answer, burst and vote looks at one empty map.

**Test.** `TestNoListCountsWhileAFileIsBeingCopiedIn` in `internal/server`, and `TestAFileThatIsStillBeingCopiedInLosesNothing` in `internal/server/store`.

**Found by** an independent tester.
