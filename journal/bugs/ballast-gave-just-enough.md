# A ballast gave up just enough room, and accepted entries were lost

Fixed.

**Found by** `TestADiskThatCopiesOnWriteLosesNothingThatWasAccepted`, in a rare run.

**How it showed.** On a full disk that copies on write, all 50 accepted entries were lost, and `Close` said so.

**Cause.** The ballast gave up exactly as many bytes as the write had. The test's disk frees a byte less if the ballast happens to end in a zero, and a real one
needs whole blocks and its own records. The write failed and kept what it had got, and the ballast could not pay for the whole group twice.

**Fix.** The ballast pays for 64 KiB at a time, gives up 128 KiB more than that, and takes back what is left. The spool holds those 128 KiB in addition.

**A second failure.** About three runs in a hundred hung after the outage. The log's last file was marked as removable before the spool had cut its zeros off.
The test's disk then miscounted a file that shrank while it was being removed. A file now becomes removable only once it is closed.

**Test.** `TestADiskThatNeedsRoomForItsOwnRecordsLosesNothingThatWasAccepted` failed ten times of ten without the fix. No real ZFS was at hand.
