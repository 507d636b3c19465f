# A quiet hold can make servers doubt the expired entries of other hosts

Open. The false alarm is fixed, and the doubt stays.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** If three servers miss an expiry and its clearance, and a quiet hold follows, servers that restart while another is down stay `unconfirmed`. Writes and rebuilds work.

**What to do.** Bring the absent server back.

**Shown by.** `TestAQuietHoldLeavesServersUnconfirmedAndRaisesNoAlarm`.

**What it did.** If three servers miss an expiry and its clearance, and a quiet hold follows, servers that later restart while another is down stay unsettled. `status` can then say that saved entries are at risk, although only hosts outside the hold were cut. Writes and rebuilds work. Bring that server back.

**Found by** an independent tester.

**Cause.** A [sealed hold](../quiet-holds.md#sealed-holds) contests the earlier cuts of every host. A server that has not heard a peer since its start counts it as a fourth keeper of what was cut.

**What is mended.** The seven no longer [erase while three are away](hold-on-three-servers.md), so after one missed expiry they lack nothing. `TestAQuietHoldAfterAMissedExpiryUnsettlesNoServer` shows that.
It now takes three servers that stay away for a second round too, or that lie.

**What we weighed.** Leaving out that peer would silence the true alarm, when the host is on hold and the peer is the fourth keeper. Naming the held lives in the sealed hold would tell a lying server at once who is suspected.

**Two histories.** Three peers list epochs below a cut, and a fourth has not been heard since that cut. In one history the quiet hold covers that host, and the fourth keeps those epochs too. In the other it covers another host, and the fourth has erased.
The server sees the same in both, for as long as it cannot read the hold. The test is such a case.

**Checked by** an independent tester, by reading. The pair is sound only while the sealed hold tells the servers nothing of its hosts, which is a choice and no bound.
It tells some already: it names other hosts' earlier purges, and from the next expiry on it names the spared lives. The two histories then differ, and a server could use that.

**Fix.** With [three standings](../three-standings.md), those servers are `unconfirmed` in both histories, and `status` says to wipe no disk. That ends when the absent server is heard.
