# An audit could still call a period intact whose edge a wrong clock has moved

Fixed.

**Found by** the developer who had [audits compare the servers' dates](audit-misses-a-wrong-clock.md), and the third case by a tester who attacked that fix.

**How it showed.** An audit said `intact` where a rebuild said `open`, in three cases. The tests show them on scripted hosts, and none has been tried on separate programs.

1. A thief's clock is ahead, and he holds back each epoch's last batch until the time that it claims.
2. A crash in the period is dated early by under 10 s, which puts it several epochs before the period. Epochs are that short only if a thief or a burst of entries makes them so.
3. A host's clock is wrong, three liars give its claims as their dates, and the audit hears only three honest servers that hold the epochs at that edge.
   That takes a fourth honest server which has missed them and has not repaired them yet, and three that are down or slower.

**Cause.** An audit had no receipts. It went by the date of each epoch's newest part, allowed 10 s for a batch's way, and needed four servers' dates so that liars alone cannot have a fleet rebuilt.
An epoch that fewer than four servers list gives no sign either. But if only those hold it, the audit is `incomplete`.

**Fix.** Before an audit calls a period `intact`, it now rebuilds the period's first and last moment, and so reads the receipts at both edges. What keeps the last moment from being `intact` goes into its report.
If the receipts at either edge show a clock that is wrong by over 10 s, or leave a break before the period undated, it rebuilds the whole period. No server's unsigned date can prevent that. The protocol is unchanged.

**Cost.** An audit with `--since` or `--until` opens a few epochs at each edge of every host that it would call `intact`. Before, it opened nothing of an uneventful host. The servers log those readings, and the entries pass through
the investigator's memory, although none is shown. That is up to two small rebuilds for each host, whatever the period's length, so an audit of a few minutes now costs more than their rebuild.
If those epochs cannot be opened, the audit is `incomplete`. An audit without a period, and the looking back of `hosts`, open no more than before.

It was measured on two minutes of 3,000 honest hosts, which wrote 600 entries a second in all. The ten servers and the audit shared four busy cores, so the times vary. These are the medians and ranges of three runs.

| | At fdb66965 | With the fix |
|---|---|---|
| Time | 11 s (9 to 18) | 28 s (28 to 52) |
| The audit's CPU | 15 s (12 to 15) | 40 s (34 to 45) |
| The servers' CPU | 21 s (14 to 24) | 61 s (53 to 80) |
| The audit's peak memory | 581 MB | 621 MB |
| Added to the servers' logs | under 1 kB | 11 MB |

Only the investigator's program differed, and both called every host `intact`. A longer period was not measured.

**A later fix.** A stop that [an old clock](stop-hidden-by-an-old-clock.md) had dated before the period [was named only by a rebuild, and not by an audit](audit-misses-a-misdated-stop.md). Both say `intact` if the host was recording at the period's end.

**Tests.** `TestAThiefWhoHoldsBackLastBatchesCannotHideHisLeadFromAnAudit`, `TestAnAuditSeesACrashThatIsDatedAFewSecondsEarly`, `TestLiarsCannotHideAWrongClockFromAnAuditThatHearsThreeHonestHolders`,
`TestAnAuditComparesTheClockAtBothEdges` and `TestAnAuditOfAPeriodThatBeginsInAStopIsUnbrokenIfItsEdgesCanBeRead` in `rebuild`. The third used to look only at the audit's pass over the headers, and now takes the verdict of the whole audit.
A tester who did not write that change has checked it: the hosts and liars are the same, it now demands `open` where a request for a rebuild was enough, and it fails if the edges are not rebuilt.
