# Behind useless relays, a small cluster's hosts resume half a minute after an outage

Fixed.

**How it showed.** No relay reached the servers, and the hosts' first direct calls met an outage. In three runs of the scenario `deaf-relays`, the last host saved again 28.2, 28.6 and 31.5 s after the quorum was back.
The check allows 30 s, and so failed with seed 95229, at e34ad817. That broke promise 41. The backlog waited for a second round.

**Cause.** Since cefa06f7 a round lasted at least 30 s, where it had been 9 s with two relays. That time is for [busy servers](../judging-relays.md) to get to each host of a relay, but it was given whatever the servers did.

**Fix.** It is not given while the last call has found the servers away, or has brought receipts that sign for less than a full load. Three liars cannot raise that figure.

*Wrong guess:* that no load at all is the sign of room. A wait of 15 ms for a commit already raises it.

**Cost.** In an outage, the hosts of a cluster with under 16 relays call more often, though no more a second than those of a large one.

**Test.** `TestASmallClustersHostResumesSoonBehindDeafRelays`. In that model, a host with two relays saves again within 12 s, and has no backlog after 24.
The scenario holds with that seed, and its longest stall was 8.1 s. The rounds of a large fleet are [another bug](hung-relays-stop-a-running-host.md).

**Found by** the promise check.
