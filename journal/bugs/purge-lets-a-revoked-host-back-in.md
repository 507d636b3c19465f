# After a purge, the routine enrollment let a revoked host back in

Fixed.

**Found by** an independent tester.

**How it showed.** A registrar's host was revoked and purged. `registrar enroll`, which configuration management repeats, gave life 2 to the revoked keys, and also to new keys that a thief had made. That breaks promises 35 and 116.

**Cause.** The registrar compared keys only with lives that had a last checkpoint to show, and refused new keys only while a life was open. A purged life was neither. The same mistake let new keys in once the weekly expiry had retired the revoked life, and the old keys once it was cut whole.

**Fix.** `enroll` refuses a new life after a revoked one, whatever has become of that. It takes `reinstall`. Both commands know the keys of a deleted life by the digest in its purge or cut (`Cluster.HadKeys`).
Having `purge` revoke the key would have helped neither with earlier purges nor with cuts.

**Cost.** A name whose last life was revoked needs `reinstall`, even after `retire`, and `enroll` fails for it until the new life has written.

**Test.** `revoked-host-stays-out.txtar` in `test/operator`, and `TestTheKeysOfALifeThatIsCutWholeAreNotSignedAgain` in `internal/registrar`.
