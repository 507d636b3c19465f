# The lab took "ready" for newer than the server had said

Fixed.

**Found by** a run of `many-hosts.json` among all other checks. It had passed about six times before.

**How it showed.** The lab reported a `false-ready` 2,549 times: server 5 lacked one batch each of so many hosts. The five examples were saved within 130 ms, by one emitter.
Their entries were three quarters into their streams, so the server had missed them ten seconds or more after its return, and not through the kill.

**Cause.** A server says "ready" as of its peers' last lists, and says how old those are (R24). With 40,000 hosts the lists are 30 s apart. The lab never read that age.
It waited 10 s after the load, and then took "ready" to cover everything. So a server could first hear of its holes during the rebuild, with three peers lying and the machine at its busiest.
The run passed if repair happened to end before the rebuild did. Nobody asked the server again before its files were read, although the message said that it was ready.

**The evidence.** A temporary change had server 5 sign for batches and drop them, shortly after a comparison. We polled `status` throughout.

| Hosts | Dropped for | When the lab took it for ready | Then |
|---|---|---|---|
| 16,000 | 1 s | Its comparison was 31 s old. | It found 919 entries after the rebuild had begun, and took 24 s over them. The run passed. |
| 16,000 | 4 s | It had just compared anew, by luck. | It had said "behind in nothing" but for eight streams, and then found 12,958. With no liar it took 7 s. The run passed. |
| 6,000, with lists 36 s apart | 4 s | Its comparison was 25 s old. | It found 8,424 entries during the rebuild, and still said that it lacked five when it was stopped. **The lab reported just those five as a `false-ready`.** |

A whole run with nothing planted, on a crowded machine, showed how much a server can miss in this way. Server 5 found that it was 236,819 entries behind 47 s after its return, and its comparison grew 58 s old.

So the server's own words were true in each. That the first failure had this cause is inferred, since its logs were not kept. We also read the commits, the turning of logs and the comparison for a way in which memory
could hold what the files lack, and found none.

**Fix.** From 2,500 hosts on, the lab waits until each server says that it lacks nothing by lists that are newer than the load, as `status --wait` does. Smaller fleets keep their 10 s.
In two ways the check is stricter than before. Each sighting holds a server to the age that it gives, and a large run without faults no longer leaves out its last 10 s.
The lab also prints what a server admits to lacking just before its files are read.

**Tests.** `TestALargeFleetsServersAreJudgedOnlyOnceTheyHaveComparedAnew` and `TestAServerIsHeldToTheAgeThatItGivesForItsComparison` in `internal/lab/play`. The third run above passes with the fix.
The lab now gives a large fleet two minutes, so `TestALargeFleetsComparisonIsNeverOlderThanHalfAMinute` in `internal/server` holds the 30 s on a fake clock.
