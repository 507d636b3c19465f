# Expiry turned a killed host's later windows from open into intact

Fixed.

**Found by** an independent tester.

**How it showed.** A host was killed and revoked, and its life expired a month later. A rebuild, a search and an audit of the last five days went from exit code 5 to 0. They called the host stopped since the cut's date, which was 23 days late.

**Cause.** A whole cut counted as a clean stop at its date.

**Fix.** Each server says in its consent whether the last thing that it holds of the life is a run's last stop, and the cut says so if seven do. Four would not be enough, since they may all have missed a later start.
A window without an end is `open` if the host's last life is cut whole without that word, unless it was retired before the window. Both verifiers say so. If the host has a later life, that one answers for the window.
The word stands in bytes that were zeros, so earlier releases read such a cut as before.

**Cost.** A life that an earlier release has cut whole is `open` even if it had stopped cleanly, since nothing is left to show that. [No such cut is signed any longer](old-servers-whole-cut-opens-a-stopped-host.md).

**Tests.** `TestAWindowAcrossAKilledHostsWholeCutIsOpen`, `TestAHostThatStoppedCleanlyStaysIntactWhenItIsCutWhole`, `TestAWholeCutSaysWhetherItsLifeStoppedCleanly`, `TestACleanStopTakesSevenServersWord` and
`TestExpiryLeavesAKilledHostsLaterWindowOpen`. `TestALifeThatIsCutWhole` had asserted the wrong answer.

**The first fix** opened only the windows that begin after the cut's date, and did so after a clean stop too. A wider window then hid what a narrower one showed.
