# A cluster could have only 4,096 purges

Fixed.

**Found by** a review. An independent tester then showed it on the programs.

**How it showed.** The 4,097th purge was refused, so a later flood could not be removed before it expired. That breaks promise 120.

**Cause.** The purges had a bound of their own, from the time when the cluster file had a fixed one.

**Fix.** That bound is gone, in both verifiers. [The file's own](last-room-of-the-cluster-file.md) grows with what the authority has signed.

**Turned down.** To drop an order once its life is cut whole would let a purged stream pass for one that has merely expired.

**Cost.** Release 93b3c97c refuses a file with more purges, so every machine needs the upgrade before the 4,097th.

**Test.** `TestAFloodCanBePurgedHoweverManyCameBefore` in `internal/authority`.
