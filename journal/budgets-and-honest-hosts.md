# Where the budgets hurt honest hosts

**Part.** Doubting.

**Subject.** Where the budgets hurt honest hosts: the default allowance, one price for a connection, the backlog, and why passes stay.

**Status.** Stands.

[The budgets](budgets.md) had been tried against attackers, and hardly against honest hosts at default settings. All figures here are
single runs on one machine of 32 cores, shared with other work at load averages between 50 and 250. **They are noisy.** They show what is
bounded, and not how fast anything is.

## The default allowance

The lab gave every host the largest allowance, so no benchmark met the default of 1 MiB a second. By arithmetic the loudest host of
`workloads/fleet.json` writes 8.5 MB of ciphertext a second, and 17 while the load is doubled. Its burst would have lasted five minutes.

| option | |
|---|---|
| Keep 1 MiB, and give loud hosts exceptions | Whoever does not know the fleet yet loses datagrams. That is the wrong way to find out. |
| 10 MiB, with the doubling paid from the burst | It fails just when an outage has spent the burst. |
| **20 MiB** | Chosen. A stolen host may now write twenty times as much, so the guide says to lower it for most of the fleet. |

The lab now has the default, and counts a slowed host as a violation unless the workload asks for more than its allowance.

A wrong guess was that `status` could show the servers' count of refusals. An emitter paces itself, so it is never refused. A server now counts the lives
that write with their burst nearly spent. One that has restarted since has forgotten that, and the others still say so.

## One price for a connection

A connection was charged 24 KiB, and an estimate of each buffer. Servers admitted hosts by what a quiet one holds. But TLS never gives a buffer back, so after
one busy moment all memory was held, by equals, and a host that needed a large buffer was the greediest for good.

A heap profile of 782 connections after such a moment gave about 41 KB of TLS input, 12 KB of stack and 8 KB of TLS state for each. The price is now 96 KiB, of which
16 are for small frames and checkpoints. A stranger pays 64 KiB. A quarter of the hosts' memory is kept from bare connections, and the estimate of TLS's buffers is gone.

In each run, every host wrote 300 kB at once, with three servers down. One more host then piped in 20 MB.

| | Hosts | `--memory-limit` | Room for | Evictions | The loud host |
|---|---|---|---|---|---|
| Before | 2,650 | 512 MiB | 2,787 | 6,120 | gave up after 32 s |
| After, at the size that the guide now gives | 2,650 | 1,416 MiB | 2,860 | 0 | 0.26 s |
| After, on the smallest server | 770 | 512 MiB | 784 | 0 | 0.25 s |

So a server holds less than a third of the emitters that it used to claim. The default limit rose from 8 to 18 GiB to keep room for 40,000.

## The backlog

The backlog was bounded only for a host that its allowance had slowed, and in seconds of that allowance. With a link of 12.5 MB/s, a flood of five seconds
stayed within the burst, and another input's line waited 43 s. It now waits 1.8 s.

| option | |
|---|---|
| Hold loud inputs back while the oldest unsaved batch is old | Reasoned. In its first second the flood had piled up far more than a second of the link. |
| Send a quiet input's entries first | A host has one chain, and it is saved in order. |
| **Allow what was saved in the last two seconds** | Chosen. It is the age that the newest entry will reach, and it does not depend on the allowance. |

The bound holds only for a host with several inputs, and lapses while nothing is saved. Otherwise it would take away the buffer that an outage needs.

## Silent callers from many addresses

With one connection from each of 30,000 addresses, every stranger was equal until it spoke. A handshake cost more than silence, so the honest caller was the greediest, and
was evicted: on a server of 512 MiB a new host saved nothing in 10 s, and a rebuild ended incomplete. Strangers now all pay the same, and among equals the oldest goes. Silent
ones are counted apart, and the larger crowd makes room. The host and the rebuild then each took under a second. With 19,000 such callers at each of two relays, three new hosts took 77 to 90 ms.

## Passes stay

Passes are a protocol of our own that runs before authentication, so we tried a build that sends none. An attacker without a key kept 15,000 handshakes going
at one server with the lines of eight cores, while three others were down.

| His addresses | Passes | A new host | A rebuild | A restarted peer |
|---|---|---|---|---|
| 4 | either way | under 1 s | under 1 s | ready in 1 s |
| 30,000 | with | under 1 s | under 1 s | ready in 1 s |
| 30,000 | **without** | **nothing saved in 10 s** | **incomplete** | **not ready in 15 s** |

One turn for each address is enough against a few machines, and no use against a network. Relays do not change that: a server must still hear its peers, its relays and
investigators, and the hosts when the relays fail.

Relays take no passes, since the cluster file has no key of theirs to seal one to. With the same attack from 30,000 addresses on both relays of a cluster, three new hosts
went to the servers directly, and took 7.3 to 8.6 s.

## The siege, through relays

200 whole emitters wrote 10,000 entries a second through two relays, with three servers out. The attacker had 15,000 connections to the relays, from four addresses.
These are all the runs. In each, all 801,889 entries were saved and rebuilt, with no violation. The first of each pair ran beside our own tests of sixteen other attacks.

| Workload | Load average | p99 before and during, ms | The load's own worst lag, ms | A new host's whole `emit`, s |
|---|---|---|---|---|
| `idle-crowd-at-relays.json` | 85 to 118 | 104, **455** | 215 | 0.15 to 0.21 |
| | 86 to 110 | 111, 119 | 43 | 0.14 to 0.19 |
| `siege-of-relays.json` | 118 to 169 | 103, **506** | 300 | 2.4 to 4.3 |
| | 110 to 137 | 103, **243** | 210 | 2.2 to 3.2 |

Only one run stayed within 1.5 times. In the others the load itself was held up by hundreds of milliseconds, so they cannot say how much was the machine. That takes
machines of its own, as in [siege.md](siege.md).

Most of a new host's `emit` is its clean stop. In a separate run of all the attacks, five new hosts had saved their first entry after 0.14 to 0.20 s, and each then took 3.8 s to stop.

### On a quiet machine

The same two workloads were then played at 3c01585 on 32 cores that ran nothing else, three times each. They were cut to 50 s, with 35 s of attack and no restart.
In each run all 500,623 entries were saved and rebuilt. The lab now times a new host's first save apart from its stop.

| Workload | p99 before and during, ms | Times | The worst second's p99 | A new host's first save, s | Its whole `emit`, s |
|---|---|---|---|---|---|
| `idle-crowd-at-relays.json` | 102, 103 | 1.01 | 132 | 0.12 to 0.13 | 0.25 to 0.29 |
| | 102, 104 | 1.02 | 135 | 0.12 to 0.13 | 0.23 to 0.29 |
| | 101, 102 | 1.01 | 128 | 0.12 to 0.13 | 0.25 to 0.29 |
| `siege-of-relays.json` | 146, 164 | 1.12 | 249 | 0.12 to 0.15 | 3.3 |
| | 102, 117 | 1.15 | 174 | 0.12 to 0.14 | 3.3 |
| | 101, 105 | 1.04 | 156 | 0.12 to 0.13 | 3.3 |

**Both limits are met:** 1.5 times, and 2 s for a new host. The first siege had two slow seconds before the attack began. Against the other runs' 102 ms, its 164 would be 1.6 times.
The worst second was always the one in which the `rebuild` probe began. A relay held up to 1.7 GB in the siege, and 0.7 GB under the idle crowd.

In the first and the third siege the lab reported a violation: the `emit` probe was killed at its deadline. Our shortening had left it 2.8 s to stop in, where the
workload's file leaves 5.8, and a clean stop under this siege takes over 3 s.

## The emitter's own ports

Eight gzipped posts of 16 kB each took `emit` to 2,093 MiB in eleven seconds, as each grew to 64 MiB of entries, with the copies that JSON makes. A limit on the ratio would
refuse honest logs that repeat themselves. A listener now unpacks one request at a time, which gave 307 MiB. So one listener decodes on one core at most.

The metrics port kept any number of connections: 5,200 took as many of a server's files, and 100 MiB. It now keeps the 32 that have asked last.
