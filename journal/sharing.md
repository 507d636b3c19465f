# How hosts share a relay and its connections

**Part.** Saving.

**Subject.** How hosts share a relay and its connections.

**Status.** Stands.

## The problem

Each thing that hosts share was bounded for one thief, and not for many: [a relay's time, places and queues at a server](bugs/many-thieves-behind-a-relay.md), and [a relay's memory](bugs/relay-cannot-tell-a-host-from-thieves.md).

The plan was one scheduler for all of it. Nobody would send what the receiver had not granted, grants would go by deficit round robin, and unused ones would lapse. We worked that through for each resource, and built something smaller.
The figures for that plan below are arithmetic. It was not built.

## Memory

A thief's junk is never answered, so a grant has to lapse, and not before a slow honest save is done. The smallest relay has room for 26 of the largest batches. With leases of 2 s, an honest host would wait 6 s behind 100 thieves, and 22 s behind 300.
It gets room at once today. And in an overload that makes saves longer than a lease, nobody would keep a grant until its save.

So the rule stays that whoever has lately held most gives way. It is now `flow.Room`, which a server uses for a connection's queues too. Use is kept by key, so a new connection no longer has to be given a thief's history.

## Processor time

A stream's own millisecond a second now shrinks in proportion, once its relay has under half of its time left. With any number of floods the relay then settles above zero. With 600, its other offers had waited for a second, and now pass a limit of 120 ms.

## Places

A stream that waits for a commit gives up its place meanwhile (`flow.Places`). No other bound was needed: each stream has one goroutine, which its connection has paid for.

## The link to a server

Round robin is wrong here. On a full link it lets the quiet hosts pass, and puts the whole shortfall on the loudest. Those write well over a hundredth of the entries, so they set the p99, which is least when all wait in one line.
[It was also tried](overload.md): a single hedge then passes the backlogs of all other hosts, and every host sends everything twice.

So quiet hosts stay in the order of arrival, and loud ones take turns at a quarter of a full link. [That a flood gets this quarter too](bugs/floods-share-a-full-link.md) stays open. Weights by allowance would mend it only where allowances are close to what hosts need.
