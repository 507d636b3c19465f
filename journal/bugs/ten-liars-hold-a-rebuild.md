# Ten liars can hold a rebuild for more than a minute

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** If far more than three servers lie, a rebuild can take longer than the usual minute to give up. With all ten it has taken up to 80 s.

**What to do.** Wait.

**Breaks.** 43.

**Shown by.** No marked test yet. The simulator's schedule 580 showed it at 80682d89, and schedule 107 at a0aedba9.

**Found by** the hunt for a planted bug, which met a schedule that fails without it, and then by `TestSchedules`.

**Evidence.** All ten servers lied, and a rebuild took 80 s, where the simulator allows 75. No false entry was returned.

**Cause.** In schedule 107, each answer about 53 epochs took the liars just under 10 s, and a reading of them took two rounds. We have not traced why they were so slow.
Their answers proved epochs, so [the account](../one-account-for-waiting.md) gave the time back. And the rebuild read those epochs four times: for each of its first four holes, it looked ahead for a header that calls the hole saved.
That look ends at the first such header, but by then a whole chunk has been fetched.

*A wrong guess:* that each further liar wasted 10 s once the account was spent. It never held more than 4 s.

**Fix of a part.** From the second hole on, the later epochs are read once and remembered, as they were from the fifth. `TestManyHolesDoNotHaveTheLaterEpochsFetchedForEach` counts four fetches of an epoch, where it counted seven.
With the change applied only from that rebuild on, so that the schedule stays the same, it takes 62 s. A later one of that schedule takes 66.

**What remains.** Liars who are needed and [send true shares slowly](waits-for-arriving-shares-have-no-bound.md) have no bound, so a longer stream would still pass 75 s.
