# An audit called a saved epoch an insertion

Fixed.

**How it showed.** A host's memory is copied. The host crashes and saves its next epoch, and the thief adds a batch to the epoch before, which three liars and one honest server take.
A rebuild reports a fork. An audit said that the host's epoch was `inserted`, and so were all the host's later epochs, which a rebuild returns as valid.

**Found by** a developer who attacked the rule for rivals.

**Cause.** Only its receipts let a checkpoint contest an earlier batch (R21). They are encrypted, and an audit opens nothing. To it this looks just like a thief's unsaved checkpoint that takes the numbers of batches from before the theft.
To report a fork in both would let any thief have the past called forked.

**Fix.** An audit now says only what it knows. Where it would have said `inserted` it says `disputed`: these signed entries conflict with others, and only a rebuild can tell which were saved. That is true of both histories, and is damage in both.
Its `fork` no longer claims that nothing proves which version was saved, only that the audit cannot tell. The other way was to have the audit rebuild such a host. It would then open entries that nobody had asked to read, whenever a thief liked.

**Cost.** Reports of audits have one more kind of finding, and never `inserted`, even where a rebuild would say so. Verdicts and exit codes are as they were. An audit writes no evidence, so no format and no verifier changed.

**Tests.** `TestAnAuditDoesNotCallASavedEpochAnInsertion`, `TestAnAuditDoesNotCallTheEpochsAfterADisputedOneInsertions` and `TestAnAuditDoesNotCallAThiefsEpochAFork`, in `rebuild`.
