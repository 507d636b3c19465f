# `publish` held back a revocation for a release that was long published

Fixed.

**Found by** an independent tester, in two runs of two. [The fix of a swap of holds](release-before-hold-erases.md) had caused it.

**How it showed.** A public hold was released and that was published. A quiet hold followed. With three servers answering, `publish` sent a later revocation to none, "since it releases hosts that a quiet hold must go on keeping".

**Cause.** `publish` believes the servers' version only on the word of four. With three it assumed version 0, so every release seemed new.

**Fix.** As for purges, one server that shows a signed file with all those releases is enough. It can pass that file on, whether or not it lies.

**Cost.** With under four answers, the file still waits one `--timeout` for the sealed holds. If all that answer have the given file already, a repeat says that it was not published, since they show no file then.

**Test.** `TestAPublishedReleaseHoldsBackNoRevocation` in `test/operator`.
