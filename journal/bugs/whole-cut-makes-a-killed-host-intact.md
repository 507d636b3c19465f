# Expiry turned a killed host's later windows from open into intact

Open. It is fixed for windows that begin after the cut's date.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** Once a killed host's life is cut whole, a rebuild that reaches back before the cut's date is `intact`, with the finding `expired`. It was `open`, and a search still is.

**Breaks.** 19.

**Shown by.** `TestAWindowAcrossAKilledHostsWholeCutIsOpen`.

**Found by** an independent tester.

**How it showed.** A host was killed and revoked, and its life expired a month later. A rebuild, a search and an audit of the last five days went from exit code 5 to 0. They called the host stopped since the cut's date, which was 23 days late.

**Cause.** A whole cut counted as a clean stop at its date.

**Fix.** A window that begins after the whole cut of a host's last life is `open`, with or without an end, unless the host was retired. Both verifiers say so. The last line says that nothing was recorded since some time before that date.
If the host has a later life, that one answers for the window.

**Cost.** The same holds for a life that had stopped cleanly, since nothing is left to show that. The servers could say so in their consents, but they need not agree on a life's last batches.

**What is left to try.** The consents and the cut could say whether the life's last header is a stop. Without that, every life that has expired after a clean stop would be `open` too.

**Tests.** `TestExpiryLeavesAKilledHostsLaterWindowOpen`. `TestALifeThatIsCutWhole` had asserted the wrong answer.
