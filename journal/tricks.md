# What each trick is worth

**Part.** Saving.

**Subject.** What each trick on the runtime is worth, and which stay.

**Status.** Stands.

A trick played on the runtime or the processor is code that an auditor has to read and that proves nothing. So we made a rule:
**a trick stays only if taking it out costs over 10% of a published figure.** Most of ours had been judged by a profile or a
microbenchmark, on a busy machine. Here five of them are switched off, one at a time. Costs compare medians.

| Trick | What it costs to take it out | Verdict |
|---|---|---|
| `lanes` | **16%** of a rebuild's entries a CPU second on one core. Nothing on a server. | Stays. |
| Switching GOMAXPROCS, in `emit` | **53%** more CPU for a quiet emitter | Stays. |
| Switching GOMAXPROCS, in `serve` | 6% more server CPU on peak | Loses on peak. Steady, where servers are quieter, was not run. |
| Raw system calls | **11%** more CPU for a quiet emitter (by round: 11, -2, 22). Nothing on peak. | Stays, narrowly: the ranges nearly touch. |
| `prefetch`, in a rebuild | 2% of the rate on one core; on all cores 7% by CPU and 9% by the clock | Loses. |
| `prefetch`, in a server | Nothing on peak. **12%** more CPU a share with 40,000 hosts (by round: 6, 12, -3). | Stays for now. The ranges overlap, so it needs more runs. |
| Spool eviction | 3% more emitter CPU, and no p99 worse, on peak | Loses, but see below. |
| Timer slack, measured in passing | **20%** more CPU for a quiet emitter (by round: 20, 12, -5) | Stays for now. The ranges overlap. |
| CIRCL's X25519 | 20 µs a key share, and 0.44 ms an epoch on a host | Removed, whatever it costs. |

**Only CIRCL's X25519 has been removed so far.** The rebuild's prefetch and spool eviction are still in the code. The switching of
GOMAXPROCS and the timer slack (`internal/cli/cores.go`) and the raw calls (`internal/wire/socket.go`, `internal/host/input/pipe.go`)
have yet to move into `internal/tune`.

## The runs

A copy of f45e251, which was not kept, read from its environment which trick to leave out. Without `lanes`, each message went
through `crypto/sha256` at once. Without `prefetch`, the hints were skipped, and most of the loops that exist for them. Without
raw calls, the same calls told the scheduler. There were three rounds on a 32-core virtual machine (AMD EPYC) that ran nothing else,
each in a different order. Its processors waited 50, 24 and 2 s for the host's. No run was repeated or left out. Each cell has
rounds 1, 2 and 3.

### Peak, shortened

`swlab run` of `workloads/peak.json`, cut to 20 s: doubled for 3 s from the 6th, and three servers killed for 5 s from the 7th.
Starting and catching up weigh more than in the published run, so these figures compare only with each other. Nothing was refused,
and there was no violation.

| Without | Server CPU, s a million | Emitter CPU, s a million | p50, ms | p99, ms | p99 with a flush | p99 while three are dead |
|---|---|---|---|---|---|---|
| (all on) | 30.73, 24.66, 26.83 | 32.22, 29.38, 30.93 | 61, 57, 58 | 157, 98, 101 | 84, 22, 29 | 99, 97, 99 |
| `prefetch` | 28.20, 26.79, 26.79 | 31.67, 30.13, 31.32 | 58, 58, 58 | 100, 99, 100 | 29, 27, 25 | 99, 98, 98 |
| `lanes` | 29.61, 26.47, 26.58 | 34.74, 30.80, 29.87 | 60, 58, 58 | 107, 99, 99 | 47, 23, 25 | 107, 99, 97 |
| GOMAXPROCS | 28.81, 28.57, 26.93 | 31.07, 31.99, 29.74 | 58, 58, 57 | 99, 100, 99 | 26, 30, 25 | 97, 97, 96 |
| raw calls | 26.26, 26.09, 27.15 | 31.65, 29.30, 30.68 | 58, 59, 58 | 99, 127, 100 | 26, 79, 29 | 100, 101, 98 |
| eviction | 27.74, 28.10, 26.39 | 31.78, 32.31, 30.80 | 59, 59, 58 | 102, 101, 100 | 27, 31, 28 | 99, 99, 98 |

| Without | p99 while they catch up | Catching up, s | Rebuilt, thousands a second | The rebuild's CPU, s | Largest server, MB |
|---|---|---|---|---|---|
| (all on) | 186, 102, 123 | 4.3, 3.5, 3.8 | 609, 672, 716 | 37.6, 37.9, 34.5 | 673, 390, 490 |
| `prefetch` | 110, 104, 111 | 3.9, 3.8, 3.7 | 602, 721, 717 | 38.7, 35.2, 34.8 | 421, 417, 452 |
| `lanes` | 117, 103, 105 | 4.2, 3.7, 3.7 | 642, 667, 734 | 36.8, 35.7, 33.9 | 443, 417, 442 |
| GOMAXPROCS | 108, 108, 105 | 4.0, 3.8, 3.9 | 671, 682, 731 | 36.3, 34.3, 34.2 | 513, 483, 495 |
| raw calls | 102, 144, 111 | 3.6, 3.7, 3.6 | 632, 588, 671 | 38.1, 39.7, 36.5 | 442, 457, 433 |
| eviction | 143, 109, 109 | 3.9, 3.7, 4.4 | 651, 645, 721 | 37.1, 37.8, 34.4 | 496, 457, 450 |

With everything on, server CPU spans 22%, so this table cannot show a small gain. Its worst run was the machine's first.
We did not count how many files were evicted in so short an absence. Eviction was meant for real machines on which fresh pages
are slow, and [has never shown a gain](emitter-cost.md#fresh-pages) on one machine.

### One server under 40,000 hosts

`test/oneserver` for 8 s, at 200,000 shares a second. It stands in for the servers' cores in the published runs on real machines.

| Without | µs a share | p99, ms |
|---|---|---|
| (all on) | 9.56, 8.81, 8.83 | 9.0, 9.1, 9.6 |
| `prefetch` | 10.16, 9.91, 8.56 | 9.2, 9.6, 9.1 |
| `lanes` | 9.21, 8.68, 9.07 | 9.1, 9.5, 9.5 |

### Rebuilding one day of one host

4,320,000 entries, with three liars, [as published](baseline.md#the-other-runs-of-14deeb9). Only the rebuilder was switched.
Each round had two passes on all cores, and began with a warm-up (20.18, 20.98 and 18.35 CPU seconds).

| Without | One core, CPU s | All cores, CPU s | All cores, s |
|---|---|---|---|
| (all on) | 12.08, 11.01, 10.67 | 18.70, 18.81; 18.18, 18.19; 17.65, 18.18 | 1.50, 1.43; 1.36, 1.33; 1.27, 1.30 |
| `prefetch` | 11.29, 11.81, 11.06 | 19.64, 19.98; 19.70, 19.31; 18.22, 18.66 | 1.45, 1.53; 1.57, 1.50; 1.41, 1.31 |
| `lanes` | 13.07, 13.26, 12.57 | 19.62, 19.38; 18.95, 19.08; 18.17, 18.41 | 1.51, 1.51; 1.37, 1.36; 1.35, 1.54 |

Without `lanes`, one core falls from 392,000 entries a CPU second to 331,000, which is below the limit of 360,000.

### A quiet emitter

Five `shardwitness emit` side by side, each with 50 lines of 300 bytes a second, for 15 s after 3 s to settle.

| Without | % of a core |
|---|---|
| (all on) | 2.33, 2.51, 2.12 |
| GOMAXPROCS | 4.04, 3.54, 3.57 |
| raw calls | 2.59, 2.47, 2.59 |
| timer slack | 2.79, 2.81, 2.02 |
| all five tricks, but with the slack | 4.28, 4.35, 3.57 |

## X25519 is the standard library's

CIRCL's assembly handled a server's long-lived key and points that a thief can choose, and [the review](review.md) would have dropped
it first. Both sides now use `crypto/ecdh`. CIRCL remains only for Shamir's scheme. These are from `BenchmarkEpoch` in
`internal/protocol/chain`, alternately, on a busy machine (a load of about 45):

| µs | CIRCL | `crypto/ecdh` |
|---|---|---|
| A host opens an epoch | 783, 879, 741 | 1,232, 1,219, 1,131 |
| A server unwraps its key share | 49, 49, 48 | 69, 69, 62 |

Opening makes 205 allocations, not 125. By arithmetic, 40,000 hosts that turn once a minute cost their emitters 0.3 cores more in all,
and a server 0.013. The effect on a long rebuild, whose servers unwrap a share for each epoch, was not measured.

The ephemeral key now lies on the heap until the collector erases it. So did the AES key that is derived from it, which opens the same share.

## Adaptive mechanisms that are still to be measured

The same rule applies to these. None has been switched off yet. Some also bound an attacker, and that part stays whatever it costs.

| Mechanism | The figure that decides | Workload |
|---|---|---|
| The linger's adapting, and ticks that hosts share | p99; server CPU; stored bytes a byte | `steady`, `one-loud-host`, `one-tick` |
| The pacer's adapting rate, against a fixed one | p99 while servers catch up; time to catch up | `peak`; the ten-minute pause |
| Repair's yielding to backfill, and backfill's rests | p99 while servers catch up | `peak` |
| Small commits, and their spacing by load | server CPU; p99 with a flush | `steady`, `peak` |
| Rewriting and merging that rest behind commits | p99; the backlog of logs | `test/oneserver` |
| Removing a log a piece at a time | p99 | `test/oneserver`, on ext4 with `discard` |
| A server's huge pages, and pages prepared ahead | CPU a share; p99 | `test/oneserver`, `peak` |
| The rebuild's ballast and heap target | entries a second on all cores; its memory | `swlab history` |
| The emitter's moving heap limit | its memory; entries saved a second | one `emit`, quiet and flat out |
| Idle hosts that put off their turn | p99 | `idle-hosts` |
| Cubic in place of BBR | p99 | the full fleet, on real machines |
