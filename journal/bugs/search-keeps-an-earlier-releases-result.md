# A search kept an earlier release's false "covered in full"

Fixed.

**Found by** an independent tester.

**How it showed.** The release 93b3c97c had searched six hours of a host that was seconds old. The fixed search took that result over from the folder.

**Cause.** Nothing in a result said by which rules it was made. `merge-searches` had the same fault.

**Fix.** A result without the number of a pass is searched again, and `merge-searches` shows its hits but calls its host `open`.

**Test.** `TestNoHostIsCoveredByAnEarlierReleasesResult`.
