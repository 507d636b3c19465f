# A fast clock still hid a stop of a host that had carried no receipts

Fixed.

**Found by** a tester who attacked the fix for [stops that a fast clock hides](stop-hidden-by-a-fast-clock.md), whose developer had named this as a limit.

**How it showed.** A host is started for the first time, without a network. Its clock is put 200 s ahead, the emitter is stopped, and the clock is put right. It is started again 200 s later.
A rebuild and an audit of each window that was asked in that stop were `intact`. That was on separate programs, whose emitter was built with a clock that can be set. Nothing limited the length of such a stop.

**Cause.** A run was taken to last until shortly after the last receipts that it had carried. If there were none, the rule did not apply at all.

**Fix.** Until a life has carried any receipts, the time that its start claims stands in for them, in both verifiers (R25). In the same run of separate programs, windows that end 185 and 198 s after the start are now `open`.

**Cost.** If a life is begun in an outage, and its emitter stops before that is over, a window that ends late in that run is `open` for good, with all its entries. Any later run already paid that price.

**Limits.** Such a stop can still be dated late by up to 190 s after the start, as it can for any clock whose usual error is not known.
At first the rule missed [a rebuild that begins later in a life](fast-clock-behind-held-receipts.md), and made [an audit wait for receipts](audit-waits-for-receipts.md).

**Tests.** `TestAFastClockHidesNoStopOfAHostThatHasHadNoReceipts` in `rebuild`, and a case of `TestBundlesOfWrongClocks` in `test/verifier`.
