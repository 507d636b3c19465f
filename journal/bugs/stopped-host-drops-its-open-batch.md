# A host that was stopped dropped its open batch

Fixed.

**How it showed.** An enrollment ended while its host wrote. `emit` said `"accepted": 20640, "refused": 0`, and after a renewal 20,620 entries were stored. The stream showed a crash there.

**Cause.** When the last host stopped, the whole emitter failed, and that ended the goroutine that writes the spool. A failure of the key file or the state did the same.
The count of lost entries passed over stopped hosts, and any failure hid it.

**Fix.** The writer now ends only at `Close`, or when it fails itself. Whatever ends a host cuts its open batch at once, and dates its stop. Until `Close` such a host
still takes its inputs' refusals and notes, so the lines that were read and not accepted are counted in the stream. `LostError` covers all hosts, comes before any other error, and wraps the failure.

**Cost.** None.

**Test.** `TestWhatWasAcceptedWhenAnEnrollmentEndedIsSavedAfterItsRenewal`, `TestAFailureOfTheKeyFileCostsNoAcceptedEntry` and `TestAFailureOfTheLogSaysHowManyEntriesAreLost`.

**Found by** an independent tester.
