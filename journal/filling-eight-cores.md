# Filling eight cores

**Part.** Rebuilding.

**Subject.** Tuning the fleet's rebuild, and what did not make one host faster.

**Status.** Stands.

`rebuild --all` should give 1.5M entries a second to one 8-core machine, past three liars. **As raw bytes it now does, narrowly, in two runs of three. As JSON it
does not, and neither does it ask only one question for fifty such hosts. One host alone is no faster than before.**

## Figures

d6c59d4 against 6e45e9d, alternately, three runs each, on a quiet machine with 32 virtual cores that also ran the ten servers. Three of those lied (`mixed`). The data is
`workloads/fleet.json` cut to 3,000 hosts, each with its rate: 10.5M entries. The command had eight cores (`taskset`) and wrote to memory. *With round trips* is a
throw-away build that sleeps 1, 20 or 30 ms before each question, by the server's site. So no disk and no real link is in these figures.

| Millions of entries a second | d6c59d4 | 6e45e9d |
|---|---|---|
| raw, with round trips | 0.78, 0.78, 0.84 | 1.64, **1.38**, 1.52 |
| raw, without | 1.00, 1.15, 1.14 | 1.59, **1.48**, 1.53 |
| JSON, with round trips | 0.54, 0.69, 0.69 | **0.78, 0.91, 1.01** |

| Raw, with round trips | d6c59d4 | 6e45e9d |
|---|---|---|
| The command's CPU, s | 63, 57, 52 | 42, 51, 45 |
| Questions to the busiest honest server | 3,798, 3,713, 3,731 | **291, 308, 323** |
| Peak memory, MiB | 584, 626, 564 | 749, 765, 763 |

## What was in the way

The proving was fast enough already. The cores stood idle, because memory was reserved for hosts that were only waiting.

| Found | Done |
|---|---|
| A host held its share through the round trip for its outlines, and the share was a guess from the hosts before it. | It lists its first 16 epochs before it stands in line, and is sized by them. The guess is gone. |
| A share was 3.75 times the data's weight, and 8 MiB at most. An epoch of 16 MB waited for one of two loans. | A share is 2.25 times, and up to 72 MiB. Hosts then used 73 to 92% of theirs, and none took a loan. The shares have 384 MiB, not 192, and the loans less. |
| Hosts went by name, so the largest ran together and filled the memory with three cores at work. | They go in a scattered order. |
| An average host's epoch was too large to share a question. | An investigator's part may have 1 MiB. |
| The hedge then took a part that waited behind others for a slow server. A slow link carried up to 218 MB for a round that needs 130, and had carried 160 before. | A part is not late while its question moves. That round now takes 130 to 133 MB. |
| Until four servers had proven themselves, every host asked seven. | Only the run's first four chunks do. |
| The list of hosts checked six signatures for each, which its rebuild checked again. | A host that four servers list needs no showing. `hosts` still has each one shown. |

## Questions

Fifty average hosts are 17 MB from each of four servers, and about 150 MiB of shares of the memory. Two such questions have to be open while a third
fills, and that is more than all there is. A question has at most 8 MiB, and the largest epochs go alone, so it is one question for ten hosts. Doubling the size gave 213
questions for about 300, and was no faster. Reaching fifty would take answers that are read only as memory comes free, and a hedge that knows of it. That was not built.
Hosts of a few entries take one question for 100 to 160.

## What did not help

One run each, on the quiet machine, where the unchanged program took 6.4 to 7.6 s: a linger of 30 ms (7.2 s), questions of 4 MiB (7.3) or 16 (7.4), and 288 MiB of shares (8.1).

JSON has about 1,350 bytes for 300 random ones, since it shows them both as text and as base 64. Formatting, hashing and writing those takes nearly as long as all
the rest, and 1.5M entries a second would be 2 GB/s to the disk. A faster way for bytes that are not text would gain about 8% (an estimate), and only for such bytes.

## One host

One day of `swlab history`, 4.32M entries, raw, through a pipe, on all 32 cores. Nine passes of each commit in the same runs, with the median and the range.

| | d6c59d4 | 6e45e9d | Wanted |
|---|---|---|---|
| Millions of entries a second | 2.9 (2.6 to 3.2) | 3.0 (2.7 to 3.2) | 4 |
| Thousands a CPU second | 219 (214 to 234) | 215 (206 to 227) | 360 |

Slabs of many sizes, shared scratch memory and larger writes to the socket left no gain that this shows. Neither did half the work ahead, chunks of half or twice
the size, or sixteen first chunks. `GOGC=300` saved about 5%, which is too little to keep. On one core a pass takes 12.1 s of CPU, which is 357,000 entries a second.

- **SHA-256 is 45% of the time,** about 30 blocks an entry, and two thirds of those are the root over ten shares. No block is hashed twice. Two virtual cores probably share one
  SHA unit, which would explain why all cores cost 60% more than one. Sixteen hashes in AVX-512 might halve that, but it would be our own cryptography.
- **The fold is one goroutine,** and was busy for 0.6 to 0.7 s of a pass of 1.0 s on the development machine. So sixteen cores are as fast as 32. It has no one hot spot.
- **With 150 entries an epoch, its three signatures are 18%** of the command's time, and opening key shares is over half of what a server spends on answering.

## Wrong guesses

- We expected the shorter linger to pay, since hosts spent most of their time with memory in it. Once the cores are full, it makes no difference.
- Sharing large parts was first on for one host too, whose chunks then waited for each other at the server.
