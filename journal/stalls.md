# What a host does when its saves stall

**Part.** Saving.

**Subject.** What a host does when its saves stall.

**Status.** Stands.

## The problem

The direct route used to take the spare's place, and to race against the relays. A dozen faults came of that, and each had got a rule of its own. On a full link a connection of one's own always wins,
so a fleet that had gone direct stayed direct. [The collapse](bugs/collapse-outlasts-fault.md) and [four](bugs/slow-link-large-entry.md) [other](bugs/relays-hang-up-on-a-backlog.md)
[bugs](bugs/relays-hold-a-host.md) [were](bugs/hung-relays-stop-a-running-host.md) fixed together.

## The rules

R32 in [the protocol](../docs/protocol/relays.md) has them, and `internal/host/outbound/stall.go` is their code. The direct route is now a standby with one offer, and is compared with nothing.
Its count of wins, the relays' silence, their lateness and the wait after a vain trial are gone. The hedge, and the comparison of a host's two relays, stay: they are what makes one hostile relay cost 120 ms.

## What was tried

The figures are of `TestAFleetRecoversFromAServerThatWasTooSlow`: how often 100 hosts called the servers, in and after an outage of 30 s. 41 of those calls fall in the outage itself.

| | Calls |
|---|---|
| A host has stalled if its backlog has not shrunk for five seconds | 119 |
| That, and hosts give room back when a relay's queue is long | 92 to 138 |
| What a host saves puts its stall off, second for second | 51 |
| **Both** | **43 to 48** |

The first row is a contagion. A host that has gone direct takes more than its share of the link, so the next falls behind and follows it. A host that keeps pace has no reason to move, and so now does not.

*Wrong guess:* that it is cheap to swap the two relays in every stall. The new main relay begins with eight offers, so the host loses its share of an overloaded link, and three times as many hosts went direct.
They are now swapped only if the spare has saved within a second.

A short bound on every host's wait for the direct route was not built. With it, each outage of the servers that is longer than the bound ends with the whole fleet calling them.

## With real processes

    swlab run workloads/recover-slow-seventh.json --hosts-dir /dev/shm
    swlab run workloads/recover-servers-restart.json --hosts-dir /dev/shm
    swlab run workloads/recover-relays-restart.json --hosts-dir /dev/shm

Each has 1,000 whole emitters, four relays and 3,000 entries a second. Everything ran on eight cores of a busy machine, which that load fills to two thirds, with the spools in memory.
In the first, three servers are out throughout. The link of a fourth carries 1.3 times what it needs, and for 10 s only 0.2 times. In the others, all servers or all relays are killed, and start again after 15 s.

These are three runs of each, at fd20fb4 less some unrelated commits. Times are from the end of the fault, and the limit is 60 s. **Nothing was refused, and no run had a violation.**

| | The backlog was gone after, s | All hosts were on their relays after, s | The most that were off them |
|---|---|---|---|
| A slow seventh server | 13.7, 14.3, 14.7 | 17.2, 15.2, 15.7 | 30, 17, 40 |
| All servers restart | 20.8, 16.8, 14.2 | 25.6, 20.4, 17.8 | 820, 709, 790 |
| All relays restart | 7.0, 0.9, 1.0 | 12.4, 8.7, 6.5 | 1,000 each time |

After the later fixes to the routes, at 1a0f327, one more run of each had the backlog gone after 14.4, 2.4 and 0.2 s, and all hosts on their relays after 16.9, 2.4 and 8.3 s.
Those ran on all 32 cores of a busy machine. Again nothing was refused, and there was no violation.

With four relays, every host's turn to call the servers comes within 12 s, which is why so many did in an outage of 15. None of this has been run with 40,000 hosts, or with 50 entries a second for each.

The slow seventh server found two faults in the first version of the rules, which the smaller tests had passed. A quiet host's checkpoint and handshake cost the link as much as 20 s of its entries.

| | The backlog was gone after | All were on their relays after | The most that were off them |
|---|---|---|---|
| At first | 56 s | over 70 s | 1,000 |
| A host that goes direct no longer tries one late relay after another | 23 s, 32 s | 50 s, 56 s | 1,000 |
| And a relay's late save puts the stall off | as above | as above | 17 to 40 |
