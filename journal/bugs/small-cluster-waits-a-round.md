# Behind useless relays, a small cluster's hosts resume half a minute after an outage

Open.

**Kind.** Writes can stop.

**Effect.** In a cluster with over two relays, none of which reaches the servers, a host whose direct call meets an outage calls again only after 30 s. Its entries wait in the spool.

**What to do.** Mend or drain those relays.

**Breaks.** 41.

**Shown by.** `TestAHostResumesSoonBehindFourDeafRelays`.

**How it showed.** No relay reached the servers, and the hosts' first direct calls met an outage. In three runs of the scenario `deaf-relays`, the last host saved again 28.2, 28.6 and 31.5 s after the quorum was back.
The check allows 30 s, and so failed with seed 95229, at e34ad817. That broke promise 41. The backlog waited for a second round.

**Cause.** Since cefa06f7 a round lasted at least 30 s, where it had been 9 s with two relays. That time is for [busy servers](../judging-relays.md) to get to each host of a relay, but it was given whatever the servers did.

**Fix of a part.** With one or two relays, it is not given while the last call has found the servers away, or has brought receipts that sign for less than a full load. Three liars cannot raise that figure.

*Wrong guess:* that no load at all is the sign of room. A wait of 15 ms for a commit already raises it.

*Wrong guess:* that the same would do for any fleet. `workloads/recover-long-outage.json` has four relays and 1,000 hosts. It ran once each way, at 1,000 entries a second, on four cores of a very busy machine.
With the shorter round 418 hosts were direct at once, where none had been, and the backlog lasted about five seconds longer. That breaks promise 97. Servers with room do not show that a relay has room.

**Cost.** Hosts with one or two relays call more often in an outage. If those relays are overloaded afterwards, many will likewise go direct for a while. That has not been measured.

**Test.** `TestASmallClustersHostResumesSoonBehindDeafRelays`. In that model, a host with two relays saves again within 12 s, and has no backlog after 24.
The scenario holds with that seed, and its longest stall was 8.1 s. The rounds of a large fleet are [another bug](hung-relays-stop-a-running-host.md).

**Found by** the promise check.
