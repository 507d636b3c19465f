# An accepted lost end keeps the host's later lives `incomplete`

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** This takes an accepted loss of a life's last epochs, on four servers or more. Until that life expires whole, which it never does in a cluster with registrars, a rebuild of a later life of that host is `incomplete`, even with `--life`. It returns the entries, and says "try again when more are up" although all ten are ready. `hosts` can take a minute. Reinstall such a host under a new name.

**Breaks.** 21, 94.

**Shown by.** `TestALostEndLeavesTheNextLifeIntact`.

**Found by** an independent tester, in two runs of two. It is what remains of [the fix for the whole fleet](accepted-end-blinds-the-fleet.md).

**Evidence.** Life 1's end was lost and accepted, the life was revoked, and the host was reinstalled, wrote and stopped cleanly. `rebuild --life 2` exited with 3. With another host's end lost instead, it exited with 0. The test shows the verdict. The minute of `hosts` was seen three times, and has no test.

**Cause.** A statement has one state for the whole host, and its question names no life. `stateHoldings` says "starting" if any life awaits its end, so no statement counts for any life.

**What was weighed.** Nothing was built, since each way either is unsafe or changes what is signed.

- To say "ready" once the loss is accepted would have seven servers vouch for the last epoch that is left. If that ends in a clean stop, life 1 would be `intact` without its end, which is [an earlier bug](accepted-lost-end-is-intact.md).
- To leave life 1 out of a "ready" statement would deny that it exists.
- A rebuild cannot count a "starting" statement for life 2, since a server that is catching up says the same. The mark in a list of heads tells them apart, but is not signed, so evidence could not carry it.

**What is left to try.** Mark the lost end in that life's part of the statement. That changes the statement's format, the vectors and both verifiers. Earlier readers must go on hearing "starting", or they would take that life for whole.
