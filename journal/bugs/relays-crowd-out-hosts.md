# Hostile relays could take the servers' room for hosts

Fixed.

**How it showed.** Six relays with 14 connections to each of four servers kept the only host from saving anything.

**Cause.** Relays and hosts shared a pool, and a relay's weight was so high that it was never evicted for a host.

**Fix.** Relays have a pool of their own, and nothing in it counts against a host. It is a reserve of a sixteenth of the memory and 100 connections,
and whatever the hosts leave free. As hosts arrive, the greediest relay loses connections until the relays fit again.

**Cost.** The reserve comes out of the collector's headroom, and a server needs 100 more open files for the same number of hosts.
On a server that hosts have filled, the relays together have only the reserve.

**Test.** `TestHostileRelaysCannotTakeTheRoomOfHostsThatGoDirect` and `TestRelaysGiveWayToHostsAndKeepTheirReserve`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
