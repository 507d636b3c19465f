# After `delegate`, a host that was silent was said not to have existed

Fixed.

**Found by** an independent tester.

**How it showed.** A host was killed, stayed enrolled for nine days, and was then revoked and cut whole. A window of the day before was `open`, and after `delegate` it was `absent`.

**Cause.** Every whole cut counted as a retirement once the cluster file listed a registrar. That holds only for cuts that were signed since.

**Fix.** A whole cut that is signed under a file with registrars says by when the life was retired. That date stands where another cut has its checkpoint, so earlier releases still read and obey it.
A cut without that date counts only if the life cannot have been revoked before the first registrar, since until then only revoked lives were cut whole. Both verifiers do so.

**Options that lost.** A cut names its file by a digest, and a later file lists those without their order. To count no cut without the date would make every host that an earlier release has retired `open`, for a retention.
To go by the revocations alone would do that for good, after one early revocation of a key or of every host.

**Cost.** After such a revocation, the hosts that an earlier release has cut whole are `open`, until they leave the fleet's list.

**Tests.** `TestAFirstRegistrarMakesNoSilentHostAbsent`, and three cases of `TestTheVectorsOfAbsence`.
