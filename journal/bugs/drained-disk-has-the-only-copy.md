# A disk stays drained after the disk that took its objects has died

Fixed.

**How it showed.** A read-only disk was drained. The disk that had taken its objects then died, and `status` still said `drained`, which is the operator's leave to erase it.

**Cause.** The store remembered for good that the objects which it had failed to remove were unwanted.

**Fix.** That counts only until the next loss. The objects are then compared again, as strays.

**Cost.** After any loss, such a disk says `draining` again for up to five minutes.

**Test.** `TestADiskThatRefusesRemovalsIsNotDrainedOnceItHasTheOnlyCopyAgain` in `internal/server/store`.

**Found by** an independent tester, by reading.
