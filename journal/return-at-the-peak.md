# Why a return slowed the saves of `peak.json`

**Part.** Keeping.

**Subject.** Repair began at full speed on cold files, and now begins slowly. What the servers' memory goes to, and what is left of a return's cost.

**Status.** Stands.

## The problem, and how we knew

Once [hosts no longer resent](spare-link.md) to a server that is far behind, `peak.json` had [a p99 of 159 to 255 ms](figures-with-agreement.md), where it had had 97 to 186.

We cut the workload to 26 or 30 s, with the three servers away from 2 s to 17, and read two servers' metrics and the disk's counters each second. A return weighs over twice as much in such a run.
All runs were on 32 quiet cores, with all ten servers on one disk.

Nearly all of the loss was in the first two seconds of repair, before much had been stored. The healthy servers' commits took 20 to 50 ms in place of 5, while a third of the processors were idle.
In most runs whose counters we read, the disk then gave about 1 GB/s, in 30,000 reads or more. With the files in memory the loss was gone. Real machines with a disk each seem to do the same: two seconds after a return, two healthy servers that we looked at read 350 and 560 MB/s, and the p99 doubled.

Logs and segments are written past the page cache, so the peers' first questions find all of them cold. Two things let those through at once:

- An idle pacer stood at all the processors that were to spare.
- Its floor was one core in 64. On 32 cores that stands for 125 MB/s of reading for each server, however slow the commits are.

## What we tried

Each figure is one run, in one of two series. The variants were switches on 12ec4e76, of a line each.

| | p99, ms | Its worst second |
|---|---|---|
| 73d2b7d9 | 113, 98 | 142, 167 |
| 12ec4e76 | 221, 185, and 803 as the first run on a fresh machine | 336, 266, 1,130 |
| The same with all files in memory | 91 | 166 |
| A quiet server keeps all its cores, and not three | 189, 226 | 276, 346 |
| The grants end at three times the live bytes | 177, 175 | 268, 253 |
| Both of those | 167 | 260 |
| The kernel reads nothing ahead, as in 83b75bbf | 148, 163 | 187, 224 |
| The same for logs alone | 155 | 202 |
| The pacer's rate is at most 1.05 times what is used | 188 | 276 |
| Its floor is an eighth of a core, and repair leaves half of the machine | 109, 120 | 166, 215 |
| That floor, and 1.05 times what is used | 103, 114 | 167, 171 |
| The same without reading ahead | 121 | 175 |
| **That floor, and 1.2 times what is used** | 136, 111 | 210, 150 |
| The same without reading ahead | 115 | 146 |

We took 1.2. Nine seconds after the return it had repaired 1.1 and 1.6 million entries, against 0.6 and 1.5 with 1.05. Leaving half of the machine had repaired only 0.3 and 0.5 million.
We did not time the lower floor by itself. The kernel still reads ahead: the gain was within the noise once repair began slowly, and a cold rebuild relies on it.

The rule holds only from 4 MiB of live writes a second, and not for rebuilds. On a busy machine every commit is slow, and a small cluster's repair should not crawl for that.
What we kept, in 804f198b, differs from the row above in those two ways. It also keeps the higher floor where only processors are short.

*Wrong guesses:* that the cause was the lack of relays, a shortage of processors, or the three cores of a quiet server.

## The memory

It is not the heap's floor, which begins at 8,000 hosts, and not the larger logs, which are 64 MiB for 2,000 streams. Both were our guesses.

A healthy server has 420 MB before the return, and 1,250 to 1,450 after it. It now makes the pieces that hosts used to resend. In a profile taken meanwhile, 350 MB were alive.
About 100 of those were pieces and the buffers that they were read into, and 110 were room for offers, echoes and commits. The collector lets a heap grow to three times what is alive.
The slow start changes little of that: the largest server had 1,520 to 1,540 MB, against 1,590 to 1,780 before and 910 to 940 at 73d2b7d9. All of it is within the memory limit, so we left it.

## What is left

**On real machines with 24,000 hosts,** before the slow start, the p99 was 319 to 487 ms for five seconds after a return, and 224 to 342 from then on. It had been 241 with the three out.
The slow start addresses only those first seconds. The one later trial had slower machines, and so does not show what it gains there.

**The scale model on links of 340 MB/s** has another cause, which is not fixed. On the fake clock its p99 is 146 to 166 ms before the return, 267 to 326 in the first two seconds, and 173 to 229 afterwards.
A server that is starting lets a second of offers wait. Their echoes are then gone, so it asks nine peers about each batch. That was 2.5 MB in one second, and a tenth of a second on each healthy link.
The budget for such questions does not shrink with the model, so a fleet should suffer less. Later, repair fills what little the links have to spare.

**A fleet's loudest host bears a whole overload.** On real machines it saved nothing for 19 s, while three servers were out and the seventh was a little too slow. That host alone is the p99.
On the fake clock, with 80 hosts and a seventh link that was too narrow, the p99 rose to 11 s while flushed entries had a median of about 0.4 s. No server refused an offer.
We infer that it is no timer, but the relays' rule: quiet hosts go first, and the loud ones take turns at what is left.
