# A missing right to remove versions passes for Object Lock

Fixed.

**Found by** an independent tester, who made faults from public reports about similar tools.

**How it showed.** Without `s3:DeleteObjectVersion`, on a bucket with versions and no lock, `status` had no note and `remote_fails` was 0. Expiry would only have hidden what it should erase.

**Cause.** The probe took any refusal to remove a version for a lock. Amazon answers both with `AccessDenied`.

**Fix.** The probe then removes the marker that hides its object. That takes the same right, and no lock covers a marker. Asking for the bucket's lock would have needed a further right.

**Test.** `TestTheProbeTellsALockFromAMissingRightToRemoveVersions`, against versitygw. The missing right was also tried against MinIO, and neither case against Amazon.
