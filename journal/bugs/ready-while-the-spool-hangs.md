# An emitter whose spool hung said that it was ready

Fixed.

**How it showed.** The spool's file system was frozen. After 90 s, 91 entries were accepted and one was saved. `/readyz` gave 200 and `oldest_unsaved_seconds` was 0, so no alert could fire.

**Cause.** The age of the oldest unsaved batch came from the Outbox, which gets a batch only after its sync.

**Fix.** That age now also covers the batches that are being written, or wait for the writer. `/readyz` and the alert both go by it.

**Cost.** Two atomic stores for each sync.

**Test.** `TestABatchThatWaitsForAHungSpoolCountsAsUnsaved`.

**Found by** an independent tester.
