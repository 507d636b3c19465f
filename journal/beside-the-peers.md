# Beside NATS, journald and syslog-ng

**Part.** Doubting.

**Subject.** Every run of the comparisons with other stores.

**Status.** Record.

[tools/peers](../tools/peers/README.md) has the method, and [the performance page](../docs/performance.md#beside-other-stores) the present figures.

- **Saving** (at 3c01585 and cbcd7e9), with a connection for each host: our servers and relays together take as much CPU as NATS JetStream with five replicas, and 73% of its disk.
  We aimed at half of its CPU, and **miss** that. With all 1,000 whole emitters on the servers' own machine and disk, our p99 was **four to seven times** that of NATS,
  because their spools fill that disk. With the spools off it, the two are level by relays.
- **Verifying** (at 330a28c, before the rebuild was made faster): 3.8 to 7.4 times as fast as syslog-ng's secure logging. Beside journald we are 8 to 15% slower at an ordinary
  host's batch size, and 1.3 to 1.7 times as fast with full batches. We aimed at twice journald, and **miss** that.

The figures of saving are of 3c01585, and those of verifying of 330a28c, on an otherwise idle virtual machine with 32 AMD EPYC cores and one disk, over loopback.
Each is the median of three runs, with their range where it matters.

## Saving

10 s of [steady.json](../workloads/steady.json): 1,000 hosts, 50,000 entries a second, 501,518 random entries of 300 bytes on average.

| | ShardWitness, two relays | ShardWitness, direct | NATS 2.15.3, one stream | NATS, ten streams |
|---|---|---|---|---|
| batches | 90,241 | 87,446 | 90,737 | 90,737 |
| p50 to saved, ms | 224 (82-444) | 418 (285-463) | 55 | 67 |
| p99 | 766 (741-807) | 807 (606-819) | 104 (101-113) | 127 (119-145) |
| p99.9 | 967 (938-1,098) | 1,065 (795-1,147) | 134 (128-150) | 180 (154-193) |
| p99 of entries sent with a flush | 688 (684-745) | 745 (494-844) | 39 (33-46) | 55 (52-80) |
| CPU seconds of all servers, a million entries | 46.3 (40.8-51.7) | 177 (165-181) | 91.5 (86.1-94.3) | 161 (159-162) |
| The same, of the relays | 46.6 (46.2-47.3) | | | |
| stored bytes a byte | 3.77 | 3.74 | 5.14 | 5.14 |

Each of our hosts has a whole emitter, and each of NATS's has a client and a connection of its own. Both get the same bytes at the same moments,
and time runs from when an entry was due, so it includes the 80 ms linger. A batch is one NATS message, cut by the emitter's rule.
NATS is five `nats-server` processes, with file storage, five replicas and `sync_interval: always`. Afterwards every entry is
read back from both and compared.

**Our times here are those of the disk.** A thousand spools sync each batch on the one disk that the ten servers use too, where a NATS client keeps nothing.
[The journal](spools-on-one-disk.md) shows that. `-hosts-dir DIR` puts our hosts' folders elsewhere. We had no second disk, so the second row below has them in memory,
where a sync does nothing. It shows the cause, and is no way to run a host. The servers' syncs are real in both. Each row is one run of cbcd7e9, which is [not in the history](earlier-figures.md).

| p99, and p99 with a flush, ms | ShardWitness, two relays | ShardWitness, direct | NATS, one stream | NATS, ten streams |
|---|---|---|---|---|
| Spools on the servers' disk | **428, 381** | **733, 709** | 108, 37 | 130, 72 |
| Spools in memory | 108, 38 | 164, 65 | 107, 39 | 135, 63 |

When hosts shared connections (ours in two emitters, NATS's one to each server), at 330a28c, our p99 was 96 ms and that of NATS 91. Our servers then took
27.6 CPU seconds a million, and NATS with one stream 38.9. So a connection for each host more than doubles the cost of NATS, and triples ours.

In NATS's favour: it runs without TLS or accounts, its client keeps no spool and talks straight to each stream's leader, and
its Raft logs are left out of its stored bytes, while our log is counted. Our CPU includes three idle seconds at the end.

In ours: this load is light, and both systems get cheaper for each entry as commits grow. We did not tune NATS further. The table leaves out the hosts' CPU, where we seal, encode and sign
and a NATS client does next to nothing.

## The highest load

`-only peak` raises the number of hosts, each with 50 entries a second and a connection of its own, until the p99 is over 250 ms. It holds our servers and relays, and then those of NATS, to `-cores`, and the hosts to `-load-cores`.
Our emitters [share their checks](../docs/lab.md), and every run is read back. `-nats-server` names another build of NATS.

This is one search at 82f3fc64, with runs of 5 s on six cores of a noisy machine, and our spools in memory. We aimed at twice the load of NATS, and **miss** that.

| | ShardWitness | NATS, one stream | NATS, ten streams |
|---|---|---|---|
| entries a second | 34,000 | 81,000 | 62,000 |

## Verifying

300,000 lines of text with the same sizes, from the page cache. Each verifier is pinned to one core, and its start is included.

| | entries a second | CPU seconds a million |
|---|---|---|
| `shardwitness rebuild`, 5 entries a batch | 201,000 (147,000-203,000) | 4.9 |
| `shardwitness verify`, 5 entries a batch | 218,000 (118,000-219,000) | 4.6 |
| `shardwitness rebuild`, full batches | 314,000 (313,000-325,000) | 2.9 |
| `shardwitness verify`, full batches | 395,000 (364,000-430,000) | 2.5 |
| `slogverify`, syslog-ng 3.38.1 | 53,000 (51,000-54,000) | 18.8 |
| `journalctl --verify`, systemd 252 | 236,000 (219,000-255,000) | 4.2 |

Five is the average batch of `steady.json`; a busy host fills its batches to 256 KiB. `rebuild` fetches shares over TLS from ten
servers, three of them lying (`mixed`). They run on the same machine and their CPU is not counted. `verify` reads an evidence
file, which is the closer match to what the peers do. Our entries all fall within a few epochs, so a quiet host's
[cost for each epoch](history.md) does not show.

Ours and `slogverify` also decrypt and write out every entry, and that output is compared with the input. `journalctl --verify`
does neither, so its entries are compared in a second pass that is not timed. Its entries have only the message, where real
ones have some twenty fields.

## The highest load, on a quiet machine

We hoped that something small explained the 34,000. At 12ec4e76 the two systems ran alternately for 8 s each, with servers and relays on eight of 32 virtual cores, and our spools in memory.
Our runs had `--times-only`, so nothing was read back. Each figure is the p99 of one run, in ms.

| Entries a second | NATS, one stream | Ours, one relay | Ours, two relays | Our servers' processor seconds, by two relays |
|---|---|---|---|---|
| 50,000 | | | 125 | 37 |
| 75,000 | 99, 108, 113 | | 127 | 36 |
| 93,750 | 169 | | | |
| 100,000 | | 214 | 672 | 44 |
| 112,500 | 199, 272, 169 | | | |
| 131,250 | 266, 243 | | | |
| 150,000 | 2,605, 680, 305 | 3,801 | 774 | 57 |
| 200,000 | | 8,323 | 1,130 | 70 |

The runs at 50,000, and that at 100,000 by two relays, were among three that waited 21 s for the machine's host.

**We hold 75,000 to 100,000, and NATS 94,000 to 131,000. Twice its load is missed.** Ten servers and two relays take nearly seven of the eight cores at the lightest load, and little more at half as much again.
So most of that cost does not go by the entry, and on the earlier six cores it left next to nothing. We take it to go by the commit and the message, of which ten servers that all echo to each other have far more
than five with one leader. That was not profiled. Longer beats would lower it, and would cost the fleet time that it does not have.

One more search, at 962824bd, read everything back. Our p99 was 97 ms at 60,000 entries a second, 170 at 90,000 and 971 at 120,000, and we broke off the run at 105,000. NATS had 159 ms at 103,100, and 360 at 112,500.
At 50,000 a second on all cores, our servers took 117 µs an entry and the relays 61. Without relays they took 201, with a p99 of 234 ms. NATS took 93 with one stream, and 166 with ten.
**So at this light load we cost nearly twice what we did at 3c01585,** before the servers agreed.
