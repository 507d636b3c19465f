# The speed of a rebuild

**Part.** Rebuilding.

**Subject.** Where its time goes.

**Status.** Stands.

Targets: 360,000 entries/s for each core of the rebuilder, aiming at 700,000; 3M/s on all cores, aiming at 6.5M; any hour
in 1 s; 1 GiB. **The hour and the memory are met. The two rates are not.**

[A rebuild on all cores](rebuild-all-cores.md) has later figures for that rate.

## Where it began

97b031e, a quiet machine with 32 virtual cores that also runs the ten servers, three of them `mixed` liars. One day of
`swlab history`, 3M entries, raw output, data in the page cache. Three runs:

| | |
|---|---|
| the last hour, 197,500 entries | 0.30 to 0.42 s |
| everything, first time after the servers start | 1.11 to 1.14 s: 2.7M entries/s |
| everything, straight after that | 2.01 to 2.07 s: 1.5M entries/s, with the same CPU time |
| CPU time for everything | 14.7 to 15.4 s: 200,000 entries a CPU second |
| the first 1M entries with `GOMAXPROCS=1` | 3.35 to 3.67 s: 270,000 to 300,000 entries/s |

Why the second pass takes longer was found only later: repair was chasing the liars' lists. Each 12 s run used some 230 CPU seconds in all, of which the rebuilds
used about 40, so the servers or the liars are busy with something. On a busy machine, all ten used 20 to 33 CPU seconds
during a rebuild of 2M entries that itself used 9, the honest ones 1 to 4 each; they were not profiled. `swlab history` itself, at b48067f on that machine,
gave 539 and 574 ms for the two cold hours, 1.2M/s cold and 0.8M/s warm.

Peak memory, on a busy machine, with three `garbage` liars, evidence, and a reader that stalls for 5 s: 682 MiB for 1.2 GB
of 1 MB entries that follow small ones, 745 MiB for 20M empty entries, and 721 MiB to verify the latter. The commands
set the collector's limit to 800 MiB, and [now to 768](bugs/starved-rebuild-passes-its-memory.md). A program that uses the package should do the same.

## What was done

The first profile of `BenchmarkEpoch` (five entries a batch) had half of the time in recovering batches, of which only
half was hashing. With one entry an epoch, a third went to the four inversions of Shamir's interpolation.

| | |
|---|---|
| One Reed-Solomon pass with a matrix kept for each four, and a root without a tree (c42b83f) | 10,316 allocations an epoch of 600 batches, then 2,475 |
| Interpolation weights kept for each four (c42b83f) | no inversion after the first epoch |
| A checkpoint's seven receipts checked only when relied on (be2b18d) | they were 6% of a rebuild with 1,400 entries an epoch |

Together, for 4M entries over two days with three liars, on a machine at load 130 and so only as CPU time: 23.7 and 22.3 s
before, 17.5 and 16.4 s after. The receipts are still checked for every epoch when the output is JSON lines, which show the
witnessed time. At 150 entries an epoch they would be most of an epoch's fixed cost (an extrapolation).

## The cost for each core

**On one core the rebuild now proves 351,000 to 377,000 entries a second, which straddles the target. With all 32 cores in
use it proves 233,000 for each CPU second, which misses it.**

1ddbc9b against c2d6032, alternately, three runs each, on a quiet machine with 32 virtual cores (AMD family 25, no AVX-512) that
also ran the ten servers, three of them `mixed` liars. The stream is `swlab history --days 1 --entries 4320000`: an average host's
day, five entries a batch. Figures are the user and system time of the whole `shardwitness rebuild` process. c2d6032 also has
other changes, to the gathering and to the servers.

| | 1ddbc9b | c2d6032 | Entries a CPU second |
|---|---|---|---|
| The first million, raw, `GOMAXPROCS=1` | 3.55 to 3.62 s | 2.65 to 2.85 s | 278,000, then 355,000 |
| Everything, raw, all cores | 20.5 to 21.1 s | 18.4 to 18.7 s | 210,000, then 233,000 |
| `rebuild_cpu_s` of `swlab history` itself, one run | 26.4 s | 22.8 s | 164,000, then 189,000 |
| The first million as JSON lines, all cores | 14.8 to 15.4 s | 7.8 to 8.1 s | 65,000, then 127,000 |

The same work costs half as much again on all cores as on one. The likely causes are virtual cores that share a real one, and
memory that one core writes and another reads; there were no hardware counters to tell them apart. On the development machine
`BenchmarkEpoch` gave 580,000 entries/s in a calm minute and 340,000 in a busy one. Fewer workers would flatter the figure and slow
the rebuild, so that was not done. Why `swlab history` counts more than the same command run by hand was not found.

Everything from here on was measured on the development machine (AVX-512, shared, load 15 to 60), unless it says otherwise.

### Where it went

The first guess was that SHA-256 was the limit. It was 26% of the process, its callers' overhead 6%, page faults 10%,
allocation 9%, and sockets with TLS 15%. A batch of five 300-byte entries took about 160 blocks: 80 for the ten shares, 18 for
their tree, 50 for tags and keys, 12 for four copies of the header. At 39 ns a block that alone is 1.25 of the 1.43 us that
700,000 a second would allow.

| Change | Measured |
|---|---|
| Package `lanes`: up to sixteen `crypto/sha256` states take turns, a block each, and we pad | Ten shares of 448 bytes in 3.1 us, not 3.9, and ten nodes in 1.0, not 1.5 (the quiet machine) |
| Eight batches in one Reed-Solomon pass, their trees level by level; a header is hashed once | With `lanes`, `BenchmarkEpoch` went from 435,000 to 580,000 entries/s, and from 2,473 allocations to 1,347 (a922ded) |
| A server checks sixteen arriving shares together | 1.48 us a share, not 1.75; a lone one 1.8 |
| Huge pages and a floor for the heap | 19.2 against 20.7 CPU seconds for the day (medians, the quiet machine) |
| The fold prefetches three batches ahead | from 4.6% of the process to 3.0-3.7% |
| A pipe on standard output is widened to 1 MiB | writing from 3.3-3.9% to 1.8% |
| JSON from tables | 300 random bytes in 1.7 us, not 6.3; Cyrillic in 1.5, not 4.2; ASCII stays at 0.3 |

`lanes` has no cryptography of its own but the padding, and reads each result from the marshalled state, whose layout the standard
library keeps. A host's keys never go through it, since it would leave them on the heap. Peak memory with three `garbage` liars,
evidence and a reader that stalls: 611 MiB (479 before) for 1.2 GB of 1 MB entries, and 756 MiB (731) for 20M empty ones.

### What failed

- **Lanes within one batch only** were no faster than the old code in a calm minute (382,000 and 426,000 against 435,000). The top
  of one tree has a single node to hash at a time, and paid for the lanes all the same. Grouping batches is what made them pay.
- **Two or three blocks a turn** gained 12% and 4% on long messages, where one block gains 19%.
- **Profile-guided optimisation** gave no gain that the noise let us see, and 6,168 allocations in place of 1,351. What it moved
  to the heap was not looked into; on a host it could be keys.
- **Slabs of three sizes**, so that short rebuilds touch less memory, changed neither CPU time nor peak memory. Not kept.
- **Huge pages first seemed to save a quarter.** Each run was reusing the pages of the one before. Pages that the hypervisor has taken
  back cost up to 1.5 s for the heap of one rebuild, so a short run gains little.
- **The first JSON tables made plain text three times slower** (5ce4319), since one quote sent the next 32 bytes through them.
- **Decrypting in place** saved a buffer for each worker, and no time.

### What is left

On all cores the SHA instructions are 28% of the time, feeding them 12%, AES-GCM (half of it TLS) 7% and copies 6%. No other
function has 5% (the quiet machine, at 0c6ba12).

- **Sixteen hashes in AVX-512** was not tried. We know of no kept library that offers it for short messages of any length, and
  we would rather not ask an auditor to read our own. The quiet machine could not have run it.
- **Small epochs.** Each needs three signatures, and none can vouch for another (R19, R21). At 174 entries an epoch, near what
  `swlab history` writes by default, they are 19% of the process, and a CPU second proves 150,000 entries (97,000 before; one run each).
- **JSON lines** still check seven receipts for each epoch that has entries; idle ones are now skipped. `trust.Verifier` would
  take a third of the time. It is not used here, so that all that a rebuild believes rests on `crypto/ed25519`.
- **Short streams** hardly gained: 400 hosts of 2,000 entries took 13.2 CPU seconds before, and 9.4 to 12.4 after, with the lab's
  comparing included (before fc5b4f8). Each host costs twenty checks of statements and is fetched from seven servers, since what one rebuild has
  learned about them is not passed to the next, and hanging up on the slowest costs new handshakes.
- The 1.3 kB that the standard AES-GCM allocates for each batch's key.
