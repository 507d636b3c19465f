# What the stored bytes are for

**Part.** Keeping.

**Subject.** Why `peak.json` stores 3.7 to 3.8 bytes for each byte, and not the 3.25 that we wanted.

**Status.** Record.

## Every byte

We played `peak.json` with 400 hosts at 73d2b7d9, and went through the indexes and runs of server 0. It held 1,603,017 entries of 300.9 bytes, in 324,257 batches and 859 epochs. The lab reported 3.86.

| | Bytes for an entry, on one server | For each byte, on all ten |
|---|---|---|
| A quarter of the entries | 75.2 | 2.500 |
| Of their tags | 4.0 | 0.133 |
| Of the padding to 256 bytes (its mean, by arithmetic) | 6.4 | 0.214 |
| Of lengths, times, nonces, GCM's tags and notes (the rest of the shares) | 1.8 | 0.059 |
| Signatures | 12.9 | 0.430 |
| Roots | 6.5 | 0.215 |
| Stamps | 1.6 | 0.054 |
| Counts, sizes and times in headers, and the heads of runs | 1.9 | 0.064 |
| Checkpoints | 1.2 | 0.039 |
| **What the hosts have sealed and signed** | **111.6** | **3.709** |
| Indexes of unmerged segments, and the files' padding | 0.5 | 0.017 |
| The catalogue | 0.1 | 0.004 |
| The two files of votes | 2.7, and 6.2 on a server that was killed | 0.13 |
| Paths, and logs | 0 | 0 |

## What could go

Only the votes were worth taking, and an idle server now gives their room back. The store's own bytes are 0.6%, and merging halves them. Nothing is stored twice or allocated ahead.

All else is fixed by the protocol. Signatures, roots, stamps and shares are random, so they do not compress, and one server cannot compute any of them from the others. So **no layout of segments gets below 3.71**, and the layout stays as it is.

## What would reach 3.25

| Change | Ratio, by arithmetic | What it costs |
|---|---|---|
| [One signature for each piece](one-signature-a-piece.md) | 3.30 | Its plain form can lose entries, and its sound form has an open question. |
| Signatures and roots coded four of ten, like the data | 3.25 | No server could show, name or vote on a header by itself. |
| Padding to 64 bytes | 3.57 | A new format, which hides lengths less well. |
| The first and the third together | 3.14 | |
| Twice the linger | 3.3, [measured](share-overhead.md) | The p99 of 250 ms. |

So thinning the signatures would risk entries and still miss the target, and we did not build it. A batch costs about 150 bytes on each server, whatever it holds.
The ratio is therefore about 2.72 + 5 / *n* for *n* entries of 300 bytes in a batch, and passes the limit of 4 below four entries a batch. Whoever shortens the linger must watch that.
