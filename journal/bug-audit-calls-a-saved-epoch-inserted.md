# An audit calls a saved epoch an insertion

Open.

**How it shows.** A host's memory is copied. The host crashes and saves its next epoch, and the thief adds a batch to the epoch before, which three liars and one honest server take.
A rebuild calls the thief's batch inserted, or reports a fork if that has seven receipts. An audit says that the host's epoch is `inserted`. Its verdict is `damaged`, it returns no entries, and the finding says to rebuild the host.

**Cause.** Only its receipts let a checkpoint contest an earlier batch (R21). They are encrypted, and an audit opens nothing.

**What was considered.** To the audit this looks just like a thief's unsaved checkpoint that takes the numbers of batches from before the theft. To report a fork in both would let any thief have the past called forked.
What is left is to have the audit rebuild such a host by itself, which would read its entries.

**Test.** `TestAnAuditDoesNotCallASavedEpochAnInsertion`, marked as expected to fail.
