# What a host does when its saves stall

## The problem

The direct route used to take the spare's place, and to race against the relays. A dozen faults came of that, and each had got a rule of its own. On a full link a connection of one's own always wins,
so a fleet that had gone direct stayed direct. [The collapse](bug-collapse-outlasts-fault.md) and [four](bug-slow-link-large-entry.md) [other](bug-relays-hang-up-on-a-backlog.md)
[bugs](bug-relays-hold-a-host.md) [were](bug-hung-relays-stop-a-running-host.md) fixed together.

## The rules

R32 in [the protocol](../docs/protocol.md#relays) has them, and `internal/host/outbound/stall.go` is their code. The direct route is now a standby with one offer, and is compared with nothing.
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
