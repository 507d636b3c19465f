# A failed read of evidence was called tampering

Fixed.

**Found by** an independent tester.

**How it showed.** `rebuild.Verify` returned `ErrEvidence` when its reader failed with an I/O error. That error says that the file is not as it was signed.

**Cause.** Errors of the reader and of the decoder came by one path.

**Fix.** The reader's errors are marked where they enter, and never become a refusal.

**Cost.** None.

**Test.** `TestAFailedReadIsNotCalledTampering`.
