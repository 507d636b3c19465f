# A thief strips the signatures of saved batches, or forks them in an audit

Fixed.

**How it showed.** Disks were replaced by the runbook, each when all servers were green, and in the end no server had the signature of a saved batch. A host also got ten receipts for
a batch of which no server had the signature. With rivals in place of unsigned copies, an audit called saved entries forked, and ten new disks left no place for the saved batch.

**The cause.** A server takes a batch on its ticket, and a thief could make tickets for positions that the host had signed. A fingerprint leaves the signature out, so the unsigned copy
compared equal, and the host's own offer passed as a repeat. Repair spread such a copy if any signed header named it as its parent, even one that a rebuild does not accept, or that did not decode.

**The fix.** [Ticket keys are erased](../ticket-ratchet.md) as the host signs. A server refuses a repeat whose signature is not the one that it holds. Repair decodes first, and
[checks every signature](copied-host-strips-signatures.md).

**What it cost.** One SHA-256 of 64 bytes for each batch, and 40 bytes of memory for it where there were 32. The first repeat of an epoch's last batch after a restart reads the disk.
Repair decodes badly signed batches before it drops them. None of this has been measured.

**Tests.** `TestRepairItselfDoesNotStripSignatures`, `TestAReceiptIsNeverForAnUnsignedCopy`, `TestARepeatMustHaveTheSignatureThatIsHeld`, `TestNoBatchVouchesForAnother`,
`TestAThiefCannotStripSignaturesFromNewDisks`, `TestAThiefCannotSpoilTheSignatureOfASavedBatchOnANewDisk`, `TestAnAuditDoesNotCallThePastForked` and `TestAThiefCannotCrowdOutASavedBatchOverManyNewDisks`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
