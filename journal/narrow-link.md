# Repair on a narrow link

**Part.** Keeping.

**Subject.** Repair that queued its own pings out of time, and a throttle that goes by them.

**Status.** Stands.

## The problem, and how we knew

A server behind 52 Mbit/s, of which live writes take 32, came back from 30 s away and [never caught up](relay-memory.md#a-narrow-link).

    scripts/narrow-link 52mbit workloads/server-away.json --hosts 200 --rate 40000 --duration 70s

We suspected fetches that time out and are thrown away, or the whole epochs that were asked for when a hole could not be filled. *Both guesses were wrong as the first cause.*
Counters in repair, printed every four seconds, showed no fetch of a whole epoch, and nearly every byte was put to use in the first 48 s. They showed two other things.

- **Repair asked for all that its memory allows:** 96 MB of answers, which is 15 s of that link. The pacer could not hold it back, since it is paid when an answer has arrived, and its
  least rate is more than such a link carries. Live writes queued for up to 24 s. They were then repaired too, at four shares for one, so the server fell further behind.
- **Its own pings then ran out of time.** The server lost touch with its peers and began a new round, which gave up all fetches. For 12 s nothing useful came. Then it asked for
  as much again. For over a minute that repeated every 20 s or so, with almost nothing stored.

## The options

| | |
|---|---|
| Let a ping take longer while bytes arrive. | The round would last, but live writes would still be pushed aside. Not built. |
| Go by how long the relays' offers queue, as the pacer does. | That says nothing once the load has ended, or without relays. Relays can also lie. Not built. |
| Begin with little, and double it. | It would spare the first flood, but cost every wide link some round trips. Not built. |
| **Bound the bytes that are asked for, by how long pings take.** | chosen: `throttle.go` in `internal/server/repair` |

## The runs

Each is one run, on 32 cores that others kept at a load of 40 to 200. A server that stayed received 0.27 GB. To repair all that was missed, and nothing more, would take about 0.62.

| | Level after, s | GB into the server | Rounds lost |
|---|---|---|---|
| Before | **not in 230** | 1.05, unfinished | at least 4, in a second run that had the counters |
| The fourth quickest ping may take 1 s | 162 | 0.99 | 2 |
| The fourth slowest may take 0.5 s, unless repair is busy | 129, 132 | 0.84, 0.85 | 0 |
| **The fourth slowest may take 0.5 s** | 140 | 0.91 | 0 |

The first try was too lax. Some pings stayed near a second while others timed out, probably because the link drops packets once its queue is about that long.

The exception for a busy repair was meant to keep a starved processor from passing for a full link. Then `workloads/many-hosts.json` ran at a load of 200, with three servers catching up.
The ping that counts took 47 ms at most, and the limit never moved. So the exception went again. That run's own times say nothing, on such a machine.

## What is left

The limit fell only once the first flood was on the link, which [has since been fixed](bugs/repair-floods-a-narrow-link.md). Live writes to that server still queue for seconds now and then. One fetch is always allowed, and the largest is
over 20 MB from four peers. A link on which that takes much more than five seconds can still lose a round. Such epochs are [then fetched bit by bit](bugs/large-epoch-on-a-narrow-link.md).
