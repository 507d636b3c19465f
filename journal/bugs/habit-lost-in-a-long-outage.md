# After a long outage, a steady input passed for a flood in the next one

Fixed.

**How it showed.** One of four inputs brought 700 KiB of datagrams a second. The servers were away for four minutes, and again for a minute soon after the backlog was saved. In the second outage
2,225 datagrams were refused, and counted, with most of the buffer free. The same run had none refused in that outage before [habits were learned only while the host keeps up](flood-on-a-narrow-link.md), so that fix had made this bug worse.

**Cause.** All that an input has brought since its host last kept up fades as if it had come at the start of that time. After some minutes almost nothing is left of its habit.
It used to be learned again while the backlog was saved, and since that fix only afterwards.

**Fix.** An input keeps its earlier habit, or its average rate over that time if that is less. So an outage still teaches no flood.

**Cost.** A loud habit no longer fades during a long backlog, if the input stays as loud. In four runs, a flood on a link of 4 Mbit/s left 4 to 12 MB unsaved after two minutes, against 4 to 5 MB without this fix.

**Tests.** `TestASteadyInputKeepsItsHabitThroughALongOutage` in `internal/host/batching` fails without the fix, and `TestALongOutageDoesNotMakeAFloodAHabit` guards the other side.
With the fix, the run above had no datagram refused.

**Found by** a tester who attacked the fix for a flood on a narrow link.
