# A pattern that was a host's only input was held to a rate

Fixed.

**How it showed.** In an outage, 6,516 of 30,000 lines were taken, with the buffer nearly empty. The same file, followed by its name, gave them all.

**Cause.** The files of a pattern counted as further inputs, for whose sake the pattern was held back. So did an input that was no longer configured.

**Fix.** Only whole, configured inputs count.

**Test.** `TestAHostsOnlyInputIsNotHeldBackForItsPartsOrForAMissingOne`.

**Found by** an independent tester.
