# After a re-keying, a host that had stopped cleanly refused a new spool

Fixed.

**How it showed.** A host learnt of a server's new keys from the servers, and exited with 0. With a new spool and its earlier `--cluster` file, it said to make new keys.

**Cause.** The cluster file that it had learnt was only in the spool. Without it, the receipts that prove the clean stop did not verify.

**Fix.** A host that has learnt a newer file puts a copy beside `receipts.pem`, before it writes that. A start takes the copy in, so a new spool no longer takes the host back to retired keys either.

**Cost.** One more file is written in each run that has a newer cluster file than it was given.

**Test.** `TestAHostThatHasLearntOfARekeyingGoesOnWithANewSpool`.

**Found by** an independent tester.
