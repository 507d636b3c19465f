# The speed of a rebuild

Targets: 360,000 entries/s for each core of the rebuilder, aiming at 700,000; 3M/s on all cores, aiming at 6.5M; any hour
in 1 s; 1 GiB. **The hour and the memory are met. The two rates are not.**

## Where it stands

97b031e, a quiet machine with 32 virtual cores that also runs the ten servers, three of them `mixed` liars. One day of
`swlab history`, 3M entries, raw output, data in the page cache. Three runs:

| | |
|---|---|
| the last hour, 197,500 entries | 0.30 to 0.42 s |
| everything, first time after the servers start | 1.11 to 1.14 s: 2.7M entries/s |
| everything, straight after that | 2.01 to 2.07 s: 1.5M entries/s, with the same CPU time |
| CPU time for everything | 14.7 to 15.4 s: 200,000 entries a CPU second |
| the first 1M entries with `GOMAXPROCS=1` | 3.35 to 3.67 s: 270,000 to 300,000 entries/s |

Why the second pass takes longer was not found. Each 12 s run used some 230 CPU seconds in all, of which the rebuilds
used about 40, so the servers or the liars are busy with something. On a busy machine, all ten used 20 to 33 CPU seconds
during a rebuild of 2M entries that itself used 9, the honest ones 1 to 4 each; they were not profiled. `swlab history` itself, at b48067f on that machine,
gave 539 and 574 ms for the two cold hours, 1.2M/s cold and 0.8M/s warm.

Peak memory, on a busy machine, with three `garbage` liars, evidence, and a reader that stalls for 5 s: 682 MiB for 1.2 GB
of 1 MB entries that follow small ones, 745 MiB for 20M empty entries, and 721 MiB to verify the latter. The commands
set the collector's limit to 800 MiB. A program that uses the package should do the same.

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

## What is left

SHA-256 is now about 60% of the judge's time. A batch of five 300-byte entries takes about 160 blocks: 80 for the ten
shares, 18 for their tree, 50 for tags and keys, 12 for four copies of the header. R19 asks for nearly all of that, so
700,000/s is out of reach with one hash at a time. Not tried:

- Hashing many shares at once, with AVX-512 or interleaved SHA instructions. It would be our own cryptographic assembly,
  which we would rather not ask an auditor to read.
- Not hashing the three further copies of each header: under 5% of the profile.
- The 2 kB that the standard AES-GCM and the Reed-Solomon library allocate for each batch.

Larger batches help most: the first benchmark gave 300,000 entries/s at five a batch, and 419,000 at ten (busy machine).
JSON lines of random bytes are slow, since each is escaped and also given in base 64: 45 CPU seconds for the 4M entries
above. A line of text takes 0.33 us.
