# A server whose clock was ahead keeps the false dates for good

Open. Nothing is lost.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** A server whose clock was far ahead keeps that date on what was written meanwhile. It opens those epochs only for a grant that ends later, though `status` counts it, and four such servers put off the expiry of those lives. A new disk mends it.

**Shown by.** `TestAClockThatWasAheadForAMomentWithholdsNoKeyShare`.

**Found by** a tester of the core promises.

**How it showed.** The clocks of four servers were 400 days ahead while a host wrote, and were then set right. `status --wait` passed with the full margin. With three other servers down, a rebuild under a grant of 14 days
called the entry `unavailable`, and a grant of 414 days returned it. After 100 days `expire sign` cut nothing of that life, and said that no seven servers would sign for the same checkpoint.
With one such server, a rebuild from four that include it lacks the entry, and gives no warning about the grant, since that takes four servers' word.

**Cause.** A write is dated by the later of the server's own clock and the fifth latest of its peers'. The date is never revised. Grants (R28) and expiry (R33) go by it.

**What was tried.** Two fixes were built, and both stay out.

- A write is dated at most an hour after the fifth latest peer's clock. Then peers that are behind, or say so, overrule a clock that is right. In `TestARepairedEpochKeepsTheDateThatItHasOnHonestPeers`
  an epoch of today became 400 days old, so that it could be cut at once. `TestAGrantCoversNoEpochThatCameAfterItsEnd` failed too. An early date loses entries, and a late one does not.
- A server stays out of the margin while it holds a date more than a day after the present. `status --wait` then failed in the case above, but the entry was as unavailable as before.
  And `status` said "wipe no disk", although a new disk is the only cure. It would say so until the false date, and fail every runbook that waits for all ten, over entries that a longer grant returns.

**Why the date is not simply disbelieved.** Two histories look alike to a server that holds a date in its future. Its clock was ahead, and is right again. Or the date is true, and its clock has been set back since, as may its peers'.
In the second, a grant that has ended would open all that was written after its end, which `TestAGrantCoversNoEpochThatCameAfterItsEnd` forbids, and young epochs would count as old.

**What to do.** A grant that ends after the false date opens the epochs. A server with a new disk takes its dates from its peers, and none later than the present. So replacing the disks of those servers, one at a time, mends the dates.

**Test.** `TestAClockThatWasAheadForAMomentWithholdsNoKeyShare` in `internal/server` is expected to fail. It also checks that a new disk mends the date.

**In detail.** A server whose clock was far ahead keeps that date on what was written meanwhile. It gives key shares of those epochs only for a grant that ends after that date, which the margin of `status` does not show.
With four such servers, a life that wrote then is not cut beyond that epoch until the false date is as old as the retention. Nothing is lost. Ask for a longer grant, or replace those servers' disks one at a time. [More](date-from-a-clock-that-was-ahead.md). (`TestAClockThatWasAheadForAMomentWithholdsNoKeyShare`)
