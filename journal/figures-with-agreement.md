# What agreement and the second crossing cost a whole cluster

**Part.** Saving.

**Subject.** `peak.json` and `own-emitters.json`, beside older commits.

**Status.** Record.

Each pair of commits ran alternately on 32 virtual cores. The machine had other tenants, so each row has the seconds for which its cores waited for the host. No run had a violation or a refusal.

## `peak.json`

| | Waited, s | p99, ms | Of flushes | While catching up | Catching up, s | Stored bytes | Servers' CPU, s | Emitters' | Largest server, MB | Rebuilt a second |
|---|---|---|---|---|---|---|---|---|---|---|
| e74b3cf8 | 1 | 99 | 24 | 106 | 11.8 | 3.59 | 277 | 282 | 552 | 808,000 |
| | 623 | 214 | 132 | 324 | 18.6 | 3.58 | 406 | 382 | 592 | 759,000 |
| | 1,449 | 762 | 610 | 926 | 33.0 | 3.30 | 437 | 361 | 1,012 | 518,000 |
| ba54f474 | 107 | 117 | 67 | 132 | 11.1 | 3.81 | 664 | 407 | 1,156 | 824,000 |
| | 384 | 168 | 112 | 207 | 11.8 | 3.80 | 674 | 412 | 1,068 | 763,000 |
| | 1,086 | 754 | 639 | 791 | 22.0 | 3.47 | 589 | 375 | 1,000 | 821,000 |

**The servers take 1.6 times the processor time by the medians, and 2.4 times by the quietest runs.** They also take twice the memory, and store 6% more.
Between the two lie the votes, the second crossing, groups of 4 ms, and a linger of 64 ms in place of 80. We have not timed those apart. The shorter linger makes more batches, which would explain the bytes.

## `own-emitters.json`

The spools were in memory, and the checks were shared. 707ed704 has the second crossing. Declined hedges, the shorter linger and delegated repair came after it.

| | Waited, s | p99, ms | With three out | While they catch up | Stored bytes | Servers' CPU, s |
|---|---|---|---|---|---|---|
| 707ed704 | 6 | 301 | 110 | 522 | 3.84 | 293 |
| | 49 | 293 | 112 | 553 | 3.85 | 303 |
| | 81 | 1,950 | 124 | 2,327 | 3.77 | 326 |
| ba54f474 | 5 | 553 | 94 | 860 | 3.96 | 362 |
| | 29 | 647 | 97 | 1,032 | 3.95 | 363 |
| | 263 | 1,028 | 134 | 1,327 | 3.85 | 346 |

**What helped the scale model has made this worse.** The miss is all in the return of the three servers. Our guess is that the machine is then short of processors, and that the later commit leaves fewer to spare.
The stored bytes are now close to their limit of 4. The next step is to time each of the three changes by itself on this workload.

## `peak.json` after the work on the fleet

These ran alternately on 32 cores. Only the first waited much for the host, for 35 s. None had a violation or a refusal.

| | p99, ms | While catching up | Stored bytes | Servers' CPU, s | Largest server, MB | Rebuilt a second |
|---|---|---|---|---|---|---|
| 73d2b7d9 | 113, 97, 186 | 139, 109, 205 | 3.84, 3.84, 3.83 | 613, 566, 525 | 1,142, 1,056, 1,116 | 0.86M, 0.82M, 0.66M |
| 0b0b06d0 | 159, 182, 255 | 240, 252, 336 | 3.76, 3.75, 3.72 | 471, 475, 447 | 1,860, 2,007, 2,003 | 2.5M, 2.4M, 2.6M |

**The servers' return has become worse here, and the largest server has nearly doubled.** We have not traced either. This workload has no relays, and the return was tuned with them.
The gain in rebuilding is [the checker's](rebuild-head-start.md), which now works on many hosts at once as `rebuild --all` always did.
