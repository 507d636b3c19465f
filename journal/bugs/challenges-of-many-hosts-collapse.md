# An emitter of thousands of hosts that fell 10 s behind never saved again

Fixed.

**Found by** `workloads/many-hosts.json` on a busy machine, with and without agreement.

**How it showed.** One of two emitters ran at one core and 7 GB, and saved nothing more of its 20,000 hosts, while the servers were nearly idle.

**Cause.** Receipts that come after 10 s need the servers' words (R36). Each host challenged all ten servers every 2 s. With 8,000 hosts on three cores, 400,000 challenges were open, so that all words came too late.
Those that were given up counted as answers, and the batches were offered again. With 20,000 hosts, one round of reviews also outlasted its own period, and the emitter took one answer between two rounds.

**Fix.** A route has at most 1,024 challenges open at a server, and makes none unless seven servers have room. A round reviews at most 1,024 hosts, and events then get as much time as it took.

**Test.** `TestACrowdOfHostsDoesNotChallengeTheServersFasterThanTheyAnswer` and `TestASlowRoundOfHostsLeavesEventsAsMuchTime` in `internal/host/outbound`.
