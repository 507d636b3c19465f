# A replay held up repair, and with it a host's saves

Fixed.

**Found by** an independent tester, and the sum of the two waits by a review.

**How it showed.** A relay replayed 140 MB over a narrow link to a server that had every second batch of another host. Three other servers stopped, and that host saved nothing for 90 s, although seven honest servers were in reach.
And a server that returned while four others were down repaired nothing for as long as was waited, since a relay had offered a backlog that it could not check.

**Cause.** Repair and resending waited while any relay claimed to be replaying, for up to ten minutes. A live batch that would make a 65th span waits for those two. The claim also came before the wait for six peers.
Beside the pause for a queue, relays could take two thirds of repair's time.

**Fix.** The precedence is gone: nothing waits for a replay. On the tester's case repair now closes the holes before they come to 64, and the host saves in 0.2 s. The returning server repairs in 2 s.

**Cost.** Repair now brings most of what a replay would have. In the scale model the p99 is up to 508 ms for seven seconds after three servers return, as it is without a backlog, where it stayed at 138: see [the decision](../backlogs-and-a-lost-site.md).

**Test.** `TestARelayThatOnlyClaimsABacklogDelaysNeitherRepairNorResending` in `internal/server`.
