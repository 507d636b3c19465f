# Repairing scattered holes

**Part.** Keeping.

**Subject.** Why many small holes made repair crawl, and compactions that had stopped.

**Status.** Stands.

## The problem

On real machines, with 40,000 hosts and 2M entries a second, two servers were too slow for the live load. Relays skipped their shares here
and there, so their epochs of about 350 batches had dozens of small holes. Once the load had ended, one of them repaired 50,000 to 190,000 entries
a second on five cores, and took in up to 2,000 bytes for each, where four shares are 350. Another said that it was behind by twenty times what it lacked.
Every earlier measurement had been of one large hole.

## Five causes

1. **A fetch named one range,** from the first hole to the last. The peers sent nearly the whole epoch, and the server decoded it, and then read its own headers back
   for each run, to find that it held most of it. A fetch now also names up to 64 ranges to leave out. By itself that would cost a signature check for each hole,
   so a good signature was made to vouch across the spans that the server holds. ([That was given up later](bugs/copied-host-strips-signatures.md).)
2. **An outline with more than four spans was never remembered,** so each comparison with a peer read it from the disk again. Such an epoch now stays loaded.
   To compare it with a peer that has holes too took a read for each of the peer's spans, and now takes one.
3. **A visit whose outlines outgrew their room reserved the most,** and kept that through its fetches, so that only 32 of 2,048 visits could run. Room is now
   reserved for each peer, by whether its list shows holes, and what is not used goes back at once. The price is that three liars can make a server hold
   about 75 MB of spans, where it was about 15.
4. **Of an epoch with many holes, half was guessed to be lacking.** The store's holdings now count the entries of an epoch whose spans they drop. That needs no read.
5. **The catalogue's compactions stopped for good** once one of them had had to wait. Pebble then asks for no turn until it has declined one, and our scheduler offered just one.
   Each save of the catalogue, every ten seconds, added a table that every later look-up had to seek in. We had first suspected the size of the cache.
   What gave it away was a benchmark that asked for a compaction, and never ended.

A look-up also no longer seeks in a tier of the catalogue that has no segments.

## Figures

All are from a shared machine that was overloaded, with a load of 30 to 180 on 32 cores. So go by the processor time and the bytes: the rates are only a lower bound.
None of this has been measured on real machines yet.

`BenchmarkRepairOfScatteredHoles` has 1,000 hosts, and 28% of each epoch is missing in about 40 holes. All ten servers are in one process, so the time is that of both sides.
These are three runs of each, alternately, before and after the first four causes were removed.

| | Before | After |
|---|---|---|
| One slow server: processor time for an entry, µs | 17.0, 26.0, 19.3 | 7.3, 10.6, 7.6 |
| bytes written to sockets and files for an entry | 1,624, 1,719, 1,574 | 628, 604, 585 |
| thousands of entries a second | 154, 32, 122 | 467, 104, 604 |
| Three slow servers: processor time for an entry, µs | 33.5, 27.4, 30.4 | 10.0, 10.8, 12.6 |
| bytes for an entry | 2,564, 1,810, 2,150 | 642, 632, 672 |
| thousands of entries a second, each | 47, 35, 43 | 106, 124, 218 |
| The highest count of entries behind, over the truth | 1.82 | 1.00 |

In one run of `BenchmarkLookUp`, with 40,000 streams in 30 segments and ten saves, the fifth cause made a look-up seek in 8 tables and not 2, and take 159 µs and not 111.
The difference grew with the time that a server had been running.

## Holes first, and then whatever is not proven

Fetching only the holes once [hid a saved batch](early-bugs.md#a-rival-below-a-hole-hid-a-saved-batch-from-repair) behind a rival. Always fetching the whole span would have cured that, and
brought back the first cause. So the holes are fetched first, and the whole span only if the chain then still does not join. That costs
one more fetch of the epoch, at each try, where four peers show holes that cannot be filled. The figures above are from before that change.

## What is left

A peer reads and hashes whole runs to send parts of them. It could pass over the runs that are left out entirely.
A busy server now pays for the compactions that it used to skip, and that cost has not been measured under full load.
