# An audit can still call a period intact whose edge a wrong clock has moved

Open.

**Found by** the developer who had [audits compare the servers' dates](bug-audit-misses-a-wrong-clock.md), and the third case by a tester who attacked that fix.

**How it shows.** An audit says `intact` where a rebuild says `open`, in three cases. The tests show them on scripted hosts, and none has been tried on separate programs.

1. A thief's clock is ahead, and he holds back each epoch's last batch until the time that it claims.
2. A crash in the period is dated early by under 10 s, which puts it several epochs before the period. Epochs are that short only if a thief or a burst of entries makes them so.
3. A host's clock is wrong, three liars give its claims as their dates, and the audit hears only three honest servers that hold the epochs at that edge.
   That takes a fourth honest server which has missed them and has not repaired them yet, and three that are down or slower.

**Cause.** An audit has no receipts. It goes by the date of each epoch's newest part, allows 10 s for a batch's way, and needs four servers' dates so that liars alone cannot have a fleet rebuilt.
An epoch that fewer than four servers list gives no sign either. But if only those hold it, the audit is `incomplete`.

**What a fix needs.** For the first case, outlines would have to date the checkpoint as well, which changes the protocol. The others need receipts, and so a rebuild at both edges of more hosts' periods.
Neither has been tried. Until then, rebuild any host that was taken.

**Tests.** `TestAThiefWhoHoldsBackLastBatchesCannotHideHisLeadFromAnAudit`, `TestAnAuditSeesACrashThatIsDatedAFewSecondsEarly` and
`TestLiarsCannotHideAWrongClockFromAnAuditThatHearsThreeHonestHolders` in `rebuild`, expected to fail.
