# A life that expired long ago is left out of the lists of the fleet

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** Once all of a life is cut, `hosts` and the commands for a whole fleet have it for one more retention, and for at most 90 days. Then they leave it out, and do not say so. A rebuild that names the host still shows the cut.

**Breaks.** 27.

**Shown by.** `TestThreeYearsOfChurnLeaveTheListsAsShortAsOneRetention`. The promise check prints `KNOWN BUG` for it.

**Found by** a review of [what the judges excuse](judges-excuse-broken-promises.md).

**Cause.** `listedStreams` leaves those lives out, to keep promise 125.

**Why one list cannot keep both promises.** Take a fleet in which one life ends each day. By promise 27 its list has a row for each, so it grows by 365 rows a year, which promise 125 forbids.
The test demands both of one list. We keep 125, since such a life has no entry left, and only the authority's signed cut can take it off the list.

**The check of that argument.** An independent tester read it, and found the counting right for one list and for the two promises as they are worded. It does not show that no fix is possible, since the two below are untried.
Its premise that such a life has no entry left was false for a life that a hold had kept. That was [a bug of its own](held-host-drops-from-the-fleet.md).

**What is left to try.** A list could say how many lives it leaves out, or have them on request. That changes the wire, and was not tried.
