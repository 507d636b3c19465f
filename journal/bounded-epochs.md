# Bounded epochs, and a key tree of seven levels

**Part.** The protocol.

**Subject.** An epoch as a bounded unit of work.

**Status.** Stands.

Today's figures are as in [main-job.md](main-job.md): the machine was busy.

## The problem

An epoch first ended after 60 s or 2²⁰ entries. An entry may have 1 MiB, so that allowed an epoch of a terabyte, in any
number of batches. Repair and rebuilding both take an epoch as their unit of work, from servers that may stream junk for
ever. Each would have needed paging inside an epoch, with its own rules for rivals across pages.

So an epoch now also ends at 16 MiB of ciphertext or 8,192 batches. One server's part of it is at most 4 MiB and 0.9 MiB
of headers, which fits in one frame, and any answer that is much longer is a lie. We did not build the paging to
compare. A host at 50 entries/s writes about 1 MB a minute and never meets the limits. 8,192 batches in a minute is a
flush every 7 ms.

## What it does to the keys

Every epoch uses up a checkpoint key, so a busy host now uses them by the byte. We reckoned with 52,000 entries of 300
bytes in 16 MiB, which at 1M entries/s would empty a tree of six levels in about ten days. That was too kind. The sealer
has to decide on the close before it knows how large the next batch will be, so it stops with room for two of the
largest. `BenchmarkFullEpoch` gets **40,278** entries into an epoch.

| a life lasts (arithmetic from that figure) | epochs | 6 levels | 7 levels |
|---|---|---|---|
| up to 670 entries/s | one a minute | 32 years | 510 years |
| 300,000 entries/s | 7.4 a second | 26 days | 417 days |
| 1M entries/s | 25 a second | 7.8 days | 125 days |

A level costs 96 B in each checkpoint, one more signature check (50 µs of 454) where the neighbour is not known, and
1,568 B of key file. Enrolling a host takes 5 ms (`BenchmarkNewTree`). We took seven. Even so, a host that never drops
below a million entries a second has to be enrolled again three times a year, and its emitter stops with that advice
when the keys run out. An eighth level would end that, but would use all 32 bits of the epoch number.

Such a host also opens 25 epochs a second. At 0.8 ms each that is 2% of a core, and each overwrites the key file with
two fsyncs.
