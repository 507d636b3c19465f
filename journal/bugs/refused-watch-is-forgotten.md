# A removed log whose watch was refused was forgotten for good

Fixed.

**Found by** an independent tester, who tried to break [the loans of descriptors](refused-logs-take-the-reserve.md). Those had caused it, and no release has it.

**How it showed.** Without fanotify, 30 logs were removed under their writers, and a start was short of descriptors. After another start with a high limit, up to 18 of those writers' lines had no finding, on four of six hosts.

**Cause.** The loans came with a check that refused such a watch as it refuses a log. A start that cannot watch a removed log forgets its name.

**Fix.** That check is gone again. To keep the name and try later would still have left the writes in between without a finding.

**Cost.** The watches, of which there are at most 32, can come out of the reserve. Under a limit of 128 that is all of it, and `emit` may then end with an error.

**Test.** There is no new one, since it takes a race with the other logs under a low limit. The tester's script gave 30 findings of 30 on each of three hosts.
