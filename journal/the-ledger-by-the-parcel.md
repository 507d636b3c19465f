# The ledger's work, by the parcel

**Part.** Saving.

**Subject.** What a batch costs between its check and its signature, why the ledger was not replaced by a "book", and what was done to it instead.

**Status.** Stands.

## The problem, and how we knew

[Parcels](parcels.md) left the ledger to judge each item. In a quiet profile of 11.1 µs a share, entering took 1.4, storing and securing 2.0, and syncing, echoing, counting and signing 1.0.
Each batch also left 288 bytes of ballot and 48 of fingerprint to the collector, and fingerprints stayed for a whole epoch: by arithmetic, about 1 GB for the fleet.
A prototype did the first two steps in about 1 µs, with a *book*: a head of 64 bytes for each stream, and a ring of recent votes. It stood in front of the store, and a review showed three ways in which the two could disagree and let rivals be agreed.

## The invariant

**All that a vote depends on is in its stream, under that stream's lock: the outlines of what is held, and the open ballots.** Everything that was added only carries results away, or forgets what the disk can tell again.

| Part | Why it cannot change a judgement |
|---|---|
| A *desk* gathers one parcel's votes, totals and memory, and is handed in once | The ballot is in the stream before it is on the desk. A second proposal may overtake the first, so each brings the vote along until that is synced. |
| A ballot's memory is used again | Outsiders hold the memory and the number of its use. A use ends only when the record is secured, after which no decision has any effect. |
| Fingerprints are forgotten after 10 s | The outline still has the position. Only durable records are forgotten. An offer for one is set aside, and has 32 read back. |
| A batch is compared only with the ballots near it | Ballots that are no rivals have their numbers in the order of their positions. If one was copied or loaded, all are compared. |

`TestTheLedgerJudgesAsAPlainReferenceDoes` takes random steps in the ledger and in a reference that forgets nothing and compares everything. It and the tests beside it caught the four faults that we planted.
Three of those passed at first: the test had no parcels, never filled a box, and began at the uptime zero.

## The roofline

The work that cannot go is encoding 700 bytes with their checksum (0.17 µs in `BenchmarkBeat`), encoding the vote (0.03), and reaching the stream's state.
In a loop that did nothing else, an object at a random address cost 20 ns, and each further cache line of it 3. A batch touches 15 such objects and about 70 lines, which is 0.5 µs. With a book it would be about 4 objects.

## The options

| | By estimate, µs to enter, store and secure | Why, or why not |
|---|---|---|
| A book in front of the ledger | 1.4 | It is two truths, and adds to the code. |
| A book in place of the ledger | 1.4 | The heads would have to take over holes, rivals side by side, absent disks, cuts, copied votes and the waiting room: nearly all of 5,000 lines. We did not build it. |
| A cached "next batch" in each stream, which skips the epoch | 0.3 less | It is a small second truth. Not built. |
| One visit to the stream, which settles the batch before | 0.15 less | Storing would race with repair and with cuts. Not built. |
| **Keep the judgement, and change how work and memory move** | 2.3 | Chosen. |

## The numbers

The whole server was timed alternately on 32 AMD EPYC cores that ran nothing else, at 417,000 shares a second.

    go test ./test/oneserver -run none -bench Fleet -benchtime 1x -linger 64ms -tick 6ms -silent 3 -for 12s -ahead 4s -cores 0-7 -own-cores 16-31

| | aa756baa | With desks, ballots that are used again, and encoding on arrival |
|---|---|---|
| µs a share | 11.08, 11.18, 11.14 | **10.73, 10.89, 10.69** |
| The warm-up before those | 13.17 | 10.91 |
| Entering, from two profiles | 1.35, 1.54 | 1.85, 1.87 |
| Storing and securing | 2.01, 1.87 | 1.22, 1.29 |

Encoding, which is 0.33 there, has moved from storing to entering.

The later steps were each timed in a form of `BenchmarkBeat` that had its heap in huge pages, and ran each step on a core drawn at random. The two versions ran at the same time on a busy machine.
Two copies of one version differ by 2% that way, while runs one after the other differ by 40%. Compare only within a row. The figures are ns for entering, storing and securing together.

| Change | Before | After | Verdict |
|---|---|---|---|
| Prefetching for writing, everywhere | 1,450, 1,539 | 1,421, 1,474 | Left out: within 4%. |
| The offer lies in its ballot, without a copy of its index entry | 1,816 | 1,717 | Stays, and is simpler. |
| Only the ballots near a batch, if 20 ms pass until it is agreed | 1,486 | 1,523 | A loss, |
| and if 1.6 s pass | 4,040 | **2,430** | which this pays for. A stall made every batch dearer. |
| Waiting for the memory of 16 batches at once, not for each a few ahead | 1,681 | **1,445** | Stays. |
| The same, without huge pages | 2,317 | 1,734 | |
| 32 at once | 1,325 | 1,351 | Left out. |
| Loading the hosts' names in such a pass too | 1,325 | 1,305 | Stays, though it is near the noise. |

### Four cores, and the collector

These are single runs of the same load. The last column also has the offer in its ballot, and a first attempt to do without the heap's floor.

| | f4094f0b, with the floor | Without |
|---|---|---|
| Eight cores: p99, ms | 77 | 77 |
| Four cores: p99, ms | **68, 66** | 143, 157 |
| Memory, GiB | 13.1 | **2.7, 2.8** |
| 80,000 hosts on eight cores: p99, ms | 901 | 457 |

The ballots were not all of the garbage. Checkpoints, words and the store's indexes still brought a collection about every 4 s, and on four cores each held saves up for half a second.
With 40,000 streams and nothing else, a collection took 114 to 118 ms of processor time, of which about 65 were for the pages of fingerprints. Pages of 32, for 16, make that 75 to 82.
At 80,000 hosts the store's backlog of logs filled in both runs, and hosts were held back. Storing took 0.8 µs a share there, which is two thirds of its one goroutine.

### A direct host

A word that a record is stored now recalls its echo by how far back on the link that is. The listener turns it into the same echo again, so the count did not change.
A batch takes 14 bytes on each link, where it took 26 with parcels and about 13 before them. The speaker saves nine MACs. The listener still computes its second, which is about 0.3 µs.
Keeping each peer's tag in the tally would save that for 80 bytes a tally, and was not built. A peer may send 2^20 echoes a second again, which is 500,000 direct batches.

These are µs a share for the whole server, on three cores of a busy machine, alternately. The flags were `-surveys 1h -for 4s`, with `-rolls=false` for the older and `-parcels=false` for the newer.

| | 42feac1f | 632b9bc6 |
|---|---|---|
| 4,000 hosts on four connections, each share by itself | 15.7, 14.6, 14.8 | 15.5, 15.3, 12.3 |
| 500 hosts, each on a connection of its own | 84, 97, 80 | **104, 93, 105** |
| The same, both at once for 15 s | 99 | **104** |

**So we have not shown that a direct host's batch is no dearer.** On its own connection it may cost 5 to 25% more. In the last pair's profiles the difference was in the scheduler and in reading, and was not traced further. No quiet machine has timed it.

## What failed, and our wrong guesses

- **We expected the first step to gain 1.5 µs. It gained 0.4.** Allocation and some forty atomic operations for each batch looked like the cost. They were a small part, and the rest is waiting for memory and a long, flat list of small checks.
- **A smooth pipeline of prefetches was worse than the bursts that it replaced.** One prefetch of a single line showed up with 260 ns. It seems to wait for its address to be translated, and the next lock waits for it. In a burst those waits overlap.
- **`prefetch.Value(&s.part)` reads the memory that it is meant to fetch,** since the compiler checks `s` for nil. The first form of the new code was slower than the old for that. `prefetch.Front` does not.
- **We first gave storing and securing one goroutine,** in place of up to four. It took 1.2 µs a share, and so would have been full at twice the fleet. They now have one each.
- **Counting only the pages of fingerprints that exist** let a thief keep more epochs loaded than a test allows. A hole counts as a page again.
- **The write path is not smaller.** Lanes, striped totals, workers and a commit's shards for connections went. Desks, uses and recalled echoes came, and the product is about 580 lines longer.

## What is left

The last quiet profiles are from before the bursts. They have 2.4 µs a share for entering, storing and securing, and 0.9 for syncing, echoing, counting and signing.
We estimate that a book would take about 1 µs less. That is the price of one truth with general rules.
A vote now takes 448 bytes for 288, so a server with 8 GiB keeps 1.2 million open votes, and not 1.9.
