# What the fixes have cost

**Part.** Doubting.

**Status.** Record.

Each bug's file has the cost of its own fix. This is the sum, as far as it has been measured: `workloads/peak.json` on 32 cores that ran nothing else,
three runs of each commit, in turn. No run had a violation.

| | 258f806 | ad4a34a |
|---|---|---|
| The servers' processor time | 264 to 287 s | 303 to 324 s |
| Entries rebuilt in a second | 1.85M to 1.91M | 0.75M to 0.94M |
| p99 to saved | 160 to 389 ms | 102 to 107 ms |

Two later comparisons, made in the same way, had no violation either.

| | 258f806 | 8cb9fab |
|---|---|---|
| The servers' processor time | 236 to 272 s | 304 to 312 s |
| Entries rebuilt in a second | 1.83M to 1.95M | 0.71M to 0.86M |
| p99 to saved | 130 to 244 ms | 101 to 106 ms |
| Catching up | 6.4 to 11.5 s | 12.0 to 12.3 s |

| | 258f806 | 1a0f327 |
|---|---|---|
| The servers' processor time | 236 to 272 s | 296 to 326 s |
| Entries rebuilt in a second | 1.86M to 1.94M | 0.73M to 0.78M |
| p99 to saved | 131 to 281 ms | 102 to 111 ms |
| Catching up | 7.0 to 9.8 s | 12.0 to 13.1 s |

The rebuild uses as much processor time as before. Why it takes over twice as long has not been traced. The commits after 1a0f327 are not in these figures.

The formats of the wire, the index, cuts, enrollments, the spool and the evidence have all changed since 258f806, so [a cluster of that commit cannot be upgraded](bugs/upgrade-loses-everything.md). Its files are refused.

A fourth comparison was made in the same way, and had no violation. The rebuild's slowest run at 258f806 was also the one in which the machine waited most for its host.

| | 258f806 | efb34bf |
|---|---|---|
| The servers' processor time | 250 to 295 s | 293 to 323 s |
| Entries rebuilt in a second | 1.51M to 2.01M | 0.74M to 0.82M |
| p99 to saved | 137 to 272 ms | 101 to 105 ms |
| Catching up | 7.1 to 13.1 s | 11.9 to 12.2 s |
| Stored bytes a byte | 3.54 to 3.55 | 3.59 |

The last comparison is of the programs after the last fix. It was made in the same way, and had no violation.

| | 258f806 | 6a819ef |
|---|---|---|
| The servers' processor time | 240, 253 and 277 s | 289, 298 and 317 s |
| Entries rebuilt in a second | 1.78M, 1.80M and 1.82M | 0.73M, 0.82M and 0.84M |
| p99 to saved | 130, 165 and 307 ms | 100, 101 and 109 ms |
| Catching up | 7.0, 8.4 and 9.9 s | 11.9, 12.0 and 12.5 s |
| Stored bytes a byte | 3.54 to 3.55 | 3.59 |

That workload has no audit. An audit of a period of 3,000 hosts took 28 s, where fdb66965 took 11, since it [now rebuilds both edges](bugs/audit-can-still-miss-a-wrong-clock.md).

## The fixes after 93b3c97c

These are the three runs of each commit, in their order. None had a violation. Other tenants disturbed the first run of each, and most of all the last of 9fc50ff5.
The last two rows are for one host, which sent 400,000 lines of 300 bytes from a file on standard input to ten servers on the same machine.

| | 93b3c97c | 9fc50ff5 |
|---|---|---|
| p99 to saved, ms | 1,253, 121, 146 | 180, 118, 305 |
| The servers' processor seconds | 612, 521, 504 | 553, 531, 574 |
| The emitters' processor seconds | 353, 330, 319 | 350, 337, 354 |
| Seconds to catch up | 21, 14, 14 | 14, 14, 24 |
| Million entries rebuilt in a second | 2.3, 2.5, 2.9 | 2.5, 2.4, 2.1 |
| The rebuild's processor seconds | 46.4, 46.7, 45.5 | 48.1, 49.3, 50.2 |
| Seconds for `emit` | 2.66, 2.73, 2.75 | 2.74, 2.62, 2.80 |
| Seconds for `search` | 0.38, 0.39, 0.37 | 0.42, 0.40, 0.52 |

Saving differs by less than its runs do. A rebuild takes about 6% more processor time, and the search about 9% more time. We did not trace either to one fix.
Not timed were followed files, requests with keys, a search of JSON, a cluster without agreement, and the servers' search for lost entries at the size of a fleet.

A later comparison was made in the same way, and had no violation. The last two rows are for ten seconds of 100 hosts with 5,000 entries a second, in a cluster without agreement.

| | 93b3c97c | e0a54b51 |
|---|---|---|
| p99 to saved, ms | 623, 121, 121 | 120, 137, 116 |
| The servers' processor seconds | 592, 515, 531 | 521, 546, 530 |
| The emitters' processor seconds | 344, 326, 334 | 330, 344, 336 |
| Seconds to catch up | 22, 13, 14 | 14, 14, 15 |
| Million entries rebuilt in a second | 2.4, 2.8, 2.6 | 2.4, 2.2, 2.4 |
| The rebuild's processor seconds | 45.4, 47.8, 46.7 | 47.9, 50.2, 44.6 |
| Without agreement, the median to saved, ms | 42, 42, 42 | 46, 46, 46 |
| Without agreement, the servers' processor seconds | 12.4, 12.8, 11.8 | 22.6, 23.2, 26.5 |

With agreement, saving again differs by less than its runs do, and a rebuild is about a tenth slower. Without it, the servers use nearly twice the processor time.
They now check every batch's signature, and [wait for seven stores](bugs/frozen-host-before-the-switch.md). We did not time the two apart.
The rebuild of those 100 hosts went from about 50,000 entries a second to 36,000. Followed files, the journal's reader, reads from a further disk and the syncs of `rebuild --all` were not timed.
Nor was the later change to how a rebuild judges slow holders.

The next comparison was made in the same way, and had no violation. Other tenants disturbed the first two runs of 93b3c97c and the first of 4896868c.

| | 93b3c97c | 4896868c |
|---|---|---|
| p99 to saved, ms | 938, 167, 139 | 301, 185, 109 |
| The servers' processor seconds | 581, 579, 521 | 513, 534, 520 |
| The emitters' processor seconds | 344, 363, 328 | 333, 350, 334 |
| Seconds to catch up | 30, 20, 21 | 28, 14, 11 |
| Stored bytes a byte | 3.65, 3.73, 3.74 | 3.80, 3.87, 3.88 |
| Million entries rebuilt in a second | 2.7, 2.5, 2.4 | 2.3, 2.6, 2.5 |
| The rebuild's processor seconds | 44.5, 45.6, 45.8 | 50.0, 49.9, 46.8 |

Saving differs by less than its runs do. The servers store about 4% more, which fits the 50 bytes of [a batch's commitment to its key](bugs/batch-opens-in-two-ways.md) in batches of five entries.
A rebuild takes about 8% more processor time.

A later comparison had no violation. Other tenants disturbed the first run of 93b3c97c.

| | 93b3c97c | 4b80c918 |
|---|---|---|
| p99 to saved, ms | 922, 141, 112 | 127, 136, 108 |
| The servers' processor seconds | 567, 540, 516 | 542, 545, 508 |
| The emitters' processor seconds | 330, 354, 328 | 351, 352, 326 |
| Seconds to catch up | 25, 16, 15 | 13, 14, 12 |
| Stored bytes a byte | 3.66, 3.74, 3.74 | 3.87, 3.87, 3.88 |
| Million entries rebuilt in a second | 2.5, 2.4, 2.4 | 2.3, 2.3, 2.5 |
| The rebuild's processor seconds | 44.7, 46.1, 45.1 | 51.9, 47.5, 46.4 |

Saving still differs by less than its runs do, and the 4% more bytes stay. In the median a rebuild takes 5% more processor time. This workload has no cut, hold, followed file or slow disk, so the fixes of those are not timed.

A like comparison of 3495f2bf had no violation either. Its servers took 573, 558 and 532 processor seconds, against 652, 557 and 559, and its rebuilds 53.3, 53.4 and 46.5, against 49.8, 48.5 and 50.9.

## The peak at 96ebc557

[The page on performance](../docs/performance.md#the-peak-beside-earlier-versions) has the twelve runs. Their workload was `workloads/peak.json` with these changes: the seed is 3 and the load lasts 65 s, the doubling begins at 20 s, the servers 7, 8 and 9 are killed at 22 s,
and 0, 5 and 9 lie in the rebuild. Entries have 110, 240, 450 and 1,650 bytes, with the weights 30, 40, 27 and 3.

The aim was half of 42feac1f's processor time in the servers, with a p99 no worse. The medians are 474 and 539 s, and the p99 was worse in two runs of three. Against the baseline the servers take 10% more in the median.
One run had a p99 of 2,933 ms although no tenant took its processors. We suspected the disk, which the spools share with the servers, but had not watched it.
So a probe synced a small file four times a second beside the six runs against the baseline. No sync took over 150 ms, and the stall did not come again, so its cause is unknown.

## Beside NATS at 96ebc557

Each run had `-only save -duration 10s` and then `-only peak -duration 8s -hosts 2400`, with the spools in memory. Our limit of six minutes ended each before its search was done.
We kept only the end of each run's output, and in the third that held only the messages of NATS's clients as they were stopped. So its figures are lost.

| Thousand entries a second: p99, ms | The first run | The second |
|---|---|---|
| ShardWitness | 120: 171; 240: 5,964; 180: 2,671; 150: 1,483; 135: 1,614 | 120: 1,688; 60: 96; 90: 112; 105: 145; 112.5: 171 |
| NATS, one stream | 120: 251; 60: 94; 90: 164; cut short | 120: 258; 60: 97; 90: 222; 105: 198; 112.5: 239 |
| NATS, ten streams | Not reached | 120: 332; 60: 414; 30: 87; 45: 322; 37.5: 117; cut short |

At 50,000 a second, NATS with ten streams had a p99 of 140 and 360 ms, and took 169 and 171 µs an entry. Without relays, our servers took 215 and 209 µs.
