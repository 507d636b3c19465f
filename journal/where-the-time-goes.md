# Where the time goes

**Part.** Saving.

**Subject.** Each phase of a save under the whole fleet on real machines, what the machines do meanwhile, and what stands in the way.

## The result

**The whole fleet misses its target of 250 ms.** At 96ebc557, three runs had a p99 of **1,720, 1,556 and 477 ms,** and a median of about 200. With the three killed instead, one run had **14,746.**
Nothing was refused. In each of the three, all 140M entries were rebuilt past three liars, every host was `intact`, and the checker had no objection.

**The largest fleet that held 250 ms three times had 4,000 hosts,** with 228, 183 and 196. 8,000 had 176, 215 and **283.** The smaller fleets ran 98e5f562, which differs only in how rewriting's speed limit begins.

| In their order | p50, p99 in ms | Before, during and after the faults | Most cores stolen: one of the seven, relay, hosts | Longest synced write of the seven, ms | Plain TCP's p99: seventh of ten, last of seven |
|---|---|---|---|---|---|
| 40,000 hosts | 198, 1,720 | 387, 1,012, 1,991 | 2.1, 2.5, 3.2 | 36 | 86, 493 |
| 40,000 | 217, 1,556 | 416, 2,179, 995 | 1.7, 2.5, 3.8 | 228 | 122, 578 |
| 40,000 | 234, 477 | 451, 434, 516 | 2.1, 2.4, 4.1 | 34 | 103, 497 |
| 40,000, three killed | 305, 14,746 | 522, 25,428, 14,418 | 4.2, 1.6, 3.7 | 126 | 123, 660 |
| 16,000 | 133, 247 | 224, 367, 228 | 1.6, 2.7, 4.0 | 2,547 | 91, 111 |
| 16,000 | 157, 428 | 268, 453, 461 | 4.3, 1.6, 5.2 | 90 | 71, 236 |
| 12,000 | 137, 369 | 219, 537, 231 | 2.5, 2.2, 3.6 | 238 | 64, 117 |
| 8,000 | 123, 176 | 186, 176, 170 | 1.5, 1.7, 2.8 | 10 | 45, 53 |
| 8,000 | 126, 215 | 196, 203, 236 | 1.7, 1.8, 4.0 | 34 | 54, 64 |
| 8,000 | 145, 283 | 233, 315, 266 | 4.0, 2.3, 3.6 | 72 | 61, 156 |
| 4,000 | 131, 228 | 207, 243, 233 | 3.6, 1.6, 3.9 | 25 | 69, 88 |
| 4,000 | 123, 183 | 196, 182, 172 | 2.7, 1.9, 2.5 | 45 | 62, 96 |
| 4,000 | 126, 196 | 205, 176, 194 | 3.1, 2.4, 2.6 | 58 | 68, 96 |

These are all the runs under [the rules that we fixed beforehand](#the-questions-for-the-runs-of-the-release). Stolen cores and plain TCP are of the worst of the three periods.
The smaller fleets were all rebuilt past three liars too, with no objection. The run with the three killed was not rebuilt.
**The seven honest servers had the best machines of their sites,** out of 73, or of 48 for the smaller fleets, by [a trial](#the-method) before each run. Machines taken at random would probably do worse.

### What stands in the way

1. **With three out, every save waits for the weakest of seven machines, and their links have little room.** A server takes in 235 to 280 MB/s. With no product the median machine here took in 293, and one that is stolen from takes in far less.
   In the first run, one of the seven lost 3.3 cores for six seconds and took in 165 MB/s. In the second, two lost up to 3. With the three killed, one lost 4.2 throughout, and the fleet saved three quarters of its load.
   The backlog of those spells is the p99. Plain TCP beside the load needed about 500 ms to the last of seven in each of the three runs, though our own traffic is what filled those links.
2. **Even good seconds have no room.** The best stretches of the whole fleet had a median of 175 to 210 ms and a p99 of about 300. The limit is 128, and a linger that spares the links adds up to 76.
3. **Small fleets miss by the machines, and not by their size.** In two of their three misses, one of the seven lost four cores. So one run of 16,000 held, and one of 8,000 did not.
4. **The three that return take the live load, but do not catch up** while 40,000 hosts write. When we rebuilt, each was still 18M to 67M entries behind.
5. **A backlog is shared unevenly.** With the three killed, the median entry waited up to 5 s, and the slowest 1% up to 29.

A server's processors are not what gives out. While three lied, the program used 2.3 to 3.6 of eight cores, and 1.6 to 3.8 were idle.
In one such profile, waiting for prefetched memory and system calls had 10% each, copying 8%, and hashing 6%.

**These runs do not show what the latest changes gain.** abd86f5f had 721 and 561 on a better cluster, and [the same code](#its-answer-the-same-code-has-a-p99-of-half-a-second-or-of-twenty-by-the-machines) had 463 on one cluster and 20,185 on another.
What we can show is that a server takes in about 10 to 15 MB/s less at the same linger. We have never had machines with reserved cores and links, so we do not know whether the target holds on those.

## The result at 9bd25d76

At 9bd25d76, three runs of the whole fleet had a p99 of **24,248, 26,214 and 47,448 ms,** against a target of 250, and each refused about one entry in a thousand.
Before the faults they had 440, 442 and 688. 12,000 hosts had 247, 223 and **276,** and one run of 16,000 had 249. So no size held the target three times.

| In their order | p50, p99 in ms | Before, during and after the faults | Refused | Most cores stolen: one of the seven, relay, hosts | Longest synced write while three lie, ms | Plain TCP's p99: seventh of ten, last of seven |
|---|---|---|---|---|---|---|
| 40,000 hosts | 406, 24,248 | 440, 33,161, 23,461 | 124,780 | 3.7, 2.0, 3.9 | 835 | 145, 630 |
| 40,000 | 569, 26,214 | 442, 32,899, 25,165 | 74,233 | 2.9, 2.2, 4.1 | 3,348 | 197, 553 |
| 40,000 | 4,063, 47,448 | 688, 54,525, 44,302 | 177,114 | 3.8, 1.4, 5.3 | 1,204 | 117, 518 |
| 12,000 | 136, 247 | 251, 241, 247 | 0 | 2.4, 2.5, 4.1 | | 78, 113 |
| 16,000 | 141, 249 | 211, 231, 272 | 0 | 2.8, 1.3, 4.5 | | 62, 128 |
| 12,000 | 129, 223 | 206, 226, 236 | 0 | 1.2, 1.0, 3.9 | | 53, 64 |
| 12,000 | 142, 276 | 246, 307, 249 | 0 | 3.6, 2.1, 4.4 | | 70, 113 |

Stolen cores and plain TCP are of the worst of the three periods. The run of 16,000 was not rebuilt. In the others, every saved entry was rebuilt past three liars, and every host was `intact`.
**But in the third, 18 of 48 rebuilds of one second called an honest host `open`,** which the checker counts as false alarms. That run ended with half a minute of backlog, and all 18 windows lie in its last 24 s.
On a fake clock, a host that stops while its saves are 40 s late gets that very finding for such windows: it has sealed no receipts from after them, so nothing proves that it was running (R38).
So `open` is probably the true answer, which the lab's checker does not allow for in an overload. The run's reports were not kept.

| ms | Limit | 40,000 hosts before the faults, first run: median, p99 | 12,000 hosts, the whole first run: median, p99 |
|---|---|---|---|
| Linger, and waiting to be cut | 64 at most | 52, 126 | 37, 86 |
| Signing and spool | | 0.1, 7 | 0.1, 11 |
| Host to relay | | 4, 38 | 3, 27 |
| The relay's queue | 1 | 3, 66 | 3, 8 |
| To the server, until it is read | 15 | 29, 100 | 21, 44 |
| Waiting for the first sync | | 6, 23 | 1, 8 |
| First sync | 1 | 2, 19 | 1, 7 |
| First round | 15 | 27, 58 | 17, 34 |
| Second sync, with its wait | 1 | 14, 83 | 4, 21 |
| Second round | 15 | 23, 48 | 16, 27 |
| Signature | 1 | 4, 17 | 1, 9 |
| Back to the relay | 15 | 18, 76 | 16, 33 |
| Back to the host | | 6, 72 | 5, 50 |
| **In all** | **128** | **207, 436** | **135, 241** |

### What stood in the way then

1. **With three out, all seven are needed, and one of seven such machines is nearly always in trouble.** A server takes in 265 MB/s and writes 450. A machine that is stolen from takes in 240 at most, and the disks stalled for seconds.
   In all three runs the fleet saved under half of its load for nine seconds or more. No choice beforehand prevents it: the worst server of the first run had lost 0.02 cores in its trial.
2. **A server that has lagged while ten were up is suddenly needed.** When the three left, such servers replayed 110,000 to 450,000 entries a second beside the live load. We have not separated what that cost from the first point.
3. **The loudest hosts get most of a backlog,** and are the p99 by themselves. In the first two runs they waited 36 s where the median entry waited 9 to 15.
4. **The three that return do not keep up** with 40,000 hosts. One spent over a minute on five files before it listened. In one run of 12,000, two caught up 36 s after an absence of 15.
5. **The quiet case has no room.** A server uses 3 to 4 cores beside the tunnel's 1.8, so the linger stays near 100 ms.

**These are among our worst runs, and we cannot say whether the code is.** 0d4cc111 had 1,671 and 11,862 on one cluster, and never ran on this one. [We have since compared them](#the-questions-about-a-regression), and found no regression.
The quiet p99 is the lowest since 4f6e699f. With the smaller fleets, most of the slowest 1% is lost on machines of hosts and relays that are stolen from.

## The earlier result, at cdebe3b1

At cdebe3b1, three runs of the whole fleet had a p99 of **1,458, 2,966 and 28,574 ms,** against a target of 250. The last refused 123,547 entries. Every saved entry was rebuilt past three liars in all three.
No smaller fleet held the target on those machines. The table is of the first and best of the three. The last column is of an earlier commit on quicker machines, which had our lowest p99.

| ms | Limit | Median | p99 | Mean of the slowest 1% | 4f6e699f: median, p99, slowest 1% |
|---|---|---|---|---|---|
| Linger, and waiting to be cut | 64 at most | 63 | 437 | 933 | 50, 157, 136 |
| Signing and spool | | 0.2 | 73 | 597 | 0.1, 7, 6 |
| Host to relay | | 7 | 209 | 404 | 4, 50, 22 |
| The relay's queue | 1 | 4 | 473 | 98 | 3, 58, 32 |
| To the server, until it is read | 15 | 36 | 449 | 101 | 25, 248, 224 |
| Waiting for the first sync | | 5 | 63 | 6 | 3, 36, 6 |
| First sync | 1 | 2 | 63 | 5 | 2, 39, 7 |
| First round | 15 | 31 | 321 | 78 | 25, 163, 78 |
| Second sync, with its wait | 1 | 13 | 141 | 31 | 8, 89, 58 |
| Second round | 15 | 21 | 72 | 25 | 23, 113, 76 |
| Signature | 1 | 7 | 25 | 7 | 2, 28, 11 |
| Back to the relay | 15 | 21 | 175 | 24 | 19, 109, 63 |
| Back to the host | | 8 | 228 | 181 | 5, 60, 93 |
| **In all** | **128** | **282** | **1,437** | **2,489** | **200, 645, 810** |

Only the means add up. The limit has four crossings between sites, where we used to count three.

| Cores, while three are out | Of | The program | The network and kernel | Stolen | Waiting for the disk | Idle |
|---|---|---|---|---|---|---|
| The seven honest servers | 8 | 3.2 to 4.6 | 1.7 to 1.9 | 0.2 to 0.3 | 0.2 to 0.5 | 1.1 to 2.4 |
| The median relay | 4 | 1.2 | 1.2 | 0.3, and 1.9 on the worst | | 1.2 |
| The median machine of 833 hosts | 8 | 2.9 | 0.9 | 1.2, and 5.7 on the worst | | 2.8 |

A server then took in 265 MB/s and wrote 450 to 590. A share cost it 14 to 20 µs, and about 13 GB were resident.

| Server: median, p99 in ms | To it | First sync | First round | Second sync | Second round and signature | Back | Cores stolen |
|---|---|---|---|---|---|---|---|
| 0 | 22, 127 | 5, 60 | 38, 632 | 10, 69 | 39, 340 | 18, 110 | 0.1 |
| 1, which lies | 26, 448 | 6, 46 | 32, 402 | 11, 56 | 28, 209 | 19, 132 | 0.2 |
| 2 | 23, 122 | 5, 20 | 40, 702 | 10, 29 | 39, 330 | 18, 120 | 0.1 |
| 3 | 46, 573 | 9, 127 | 60, 479 | 14, 174 | 18, 283 | 18, 117 | 0.3 |
| 4, which lies | 35, 873 | 8, 140 | 29, 3,125 | 12, 157 | 22, 62 | 20, 177 | 0.8 |
| 5 | 31, 317 | 8, 32 | 40, 734 | 13, 44 | 30, 320 | 19, 126 | 0.4 |
| 6 | 25, 389 | 6, 22 | 33, 691 | 10, 31 | 35, 363 | 18, 118 | 0.4 |
| 7, which lies | 26, 587 | 6, 88 | 32, 447 | 11, 188 | 28, 141 | 19, 133 | 0.0 |
| 8 | 25, 162 | 6, 23 | 41, 706 | 10, 36 | 38, 339 | 18, 117 | 0.2 |
| 9 | 24, 467 | 6, 145 | 32, 565 | 11, 152 | 36, 319 | 18, 117 | 0.1 |

### What stood in the way

1. **With three out, the weakest of seven servers sets the pace, and its link has no room.** It must take in about 270 MB/s. In the run that refused entries, one lost 3.6 cores to other tenants and took in 150.
   The fleet then saved 1.33M entries a second, and the rest piled up. A longer linger saves work for each batch, but hardly any bytes.
2. **Starved machines of hosts.** Most of the slowest 1% of the first run lost their time before the relay or after it. In the second, 91% were on the machine of the loudest host.
   That is partly the lab's doing, as 833 emitters share one heap and its collections. But entries whose host and relay were not stolen from still had a p99 of 1,093 ms, and of 496 before the faults.
3. **Servers read late, and the first round waits for the seventh that has read.** Those two phases have a p90 of 150 and 205 ms, where the limit is 15 each. The linger then grows as well.
4. **Merges share the disk with votes,** from about second 36. That was what gave out at 4f6e699f.
5. **Nothing is left for catching up.** With 40,000 hosts, none of the three caught up before the rebuild began. After the runs of cdebe3b1 they were up to 59M entries behind.
6. **The quiet case has little room.** Even the least disturbed entries of our best run had a p99 of 246 ms before the faults.

### Every run until then

| Cluster | Commit | Hosts | p50, ms | p99, ms | Before, during and after the faults | Most cores stolen: server, relay, hosts | Plain TCP's p99: seventh of ten, last of seven | Rebuilt |
|---|---|---|---|---|---|---|---|---|
| 1 | aa756baa | 40,000 | 348 | 1,401 | 745, 1,098, 2,294 | 1.1, 2.4, 4.1 | 113, 300 | all |
| 1 | the same, twelve threads | 40,000 | 479 | 3,424 | 1,057, 4,915, 5,931 | 1.8, 1.6, 4.5 | 170, 432 | not tried |
| 2 | 4f6e699f | 40,000 | 202 | 647 | 422, 510, 725 | 0.7, 1.7, 3.0 | 82, 113 | all |
| 3 | 06798731 | 40,000 | 557 | 2,834 | 922, 2,261, 5,636 | 0.8, 0.5, 2.6 | 66, 195 | all, with **3,677 false alarms** |
| 3 | the same, with other heaps | 24,000 | 175 | 614 | 401, 713, 569 | 0.9, 0.5, 1.8 | 57, 226 | not tried |
| 4 | cdebe3b1 | 40,000 | 289 | 1,458 | 1,057, 1,966, 1,319 | 0.8, 1.8, 5.5 | 85, 110 | all |
| 4 | cdebe3b1 | 40,000 | 358 | 2,966 | 1,761, 1,892, 6,357 | 0.9, 2.1, 5.7 | 82, 206 | all |
| 4 | cdebe3b1 | 16,000 | 162 | 522 | 311, 659, 301 | 2.5, 2.1, 5.4 | 68, 142 | all |
| 4 | cdebe3b1 | 40,000 | 1,475 | 28,574 | 1,073, 36,962, 27,787 | 3.0, 2.5, 5.4 | 99, 819 | all that was saved, with **123,547 refused and 7 false alarms** |
| 4 | cdebe3b1 | 8,000 | 146 | 276 | 257, 305, 264 | 3.1, 2.4, 5.1 | 67, 85 | all |

The runs are in their order. Two more starts came too late, and played no load. Smaller fleets have 50 entries a second for each host, as the whole one has.
In each of the last two runs, the lab also counted one server as not ready, when we stopped the process that was waiting for it.

**The clusters differ, so these rows do not compare commits.** The first two had a later generation of processors than the others, and the third had no AVX-512.
The servers' links carried 325 to 693 MB/s, and the slowest machine's 127. Plain TCP alone, with the fleet's traffic and no product, had a p99 of 108, 79 and 90 ms to the seventh of ten servers in clusters 1, 2 and 4.
To the last of seven it had 170, 111 and 1,032.

## The method

The load is `fleet.json` without its doubling: 40,000 whole emitters and 2M entries a second for 70 s, in three sites 30 ms apart. Servers 1, 4 and 7 acknowledge and drop from second 30 to 45, and then return.
As in [the earlier runs](real-machines-with-agreement.md), spools are in memory, and the emitters of one machine share their checks of signatures.

There are 40 relays of four cores, and ten servers and 48 machines of hosts with eight. All are virtual machines with AMD EPYC processors, which they share with other tenants, and their traffic goes through software tunnels.
Before each run, every machine of the cluster works, sleeps and sends for five seconds, and then times a fixed piece of work on all its cores. Its score is that time, multiplied by one more than the cores that were stolen, and is averaged with its earlier trials and runs.
In each site the best become the servers, the next the machines of hosts, and the best small ones the relays. The rest stand idle. The hosts connect about 30 s before the load, run on five threads a machine, and have heaps that are not collected.

From abd86f5f on, the trial also times synced writes on the large machines. In the course of those runs we added what each takes in while the rest of its site sends, the time of a load from memory, and its processor time in earlier runs.
Those count only for the choice of servers, and the link counts most, up to 400 MB/s. Since c1e2df01 the seven that stay honest choose before the three. A synced write of 4 KiB, five times a second, times each server's disk during the run.

Up to cdebe3b1 the servers were chosen once for each cluster, by their links and processors, all other machines were used, and the hosts' heaps were collected.

- **The phases** come from [a patch](where-the-time-goes.patch) that notes the time at 14 steps for one batch in 1,024, and earlier in 512. Every program chooses the same batches, by their names. Each round is followed back to the server whose word came seventh,
  so an entry's phases add up to its time. The patch was in the measured programs of all but the release's runs, and its p99 was within 4% of the checker's in the first run. Histograms in each program could not have said why the slowest were slowest.
- **The clocks** drift by 25 µs a second, and were 7 ms apart after six minutes. So we set them before each run, and measure them again after it.
- **The machines** are read from `/proc` four times a second, and the metrics once. Servers are profiled throughout, and two are traced for half a second at a time.
- **Plain TCP** is a small message from every relay to every server, ten times a second, beside the load.

## The questions for three machines

One machine has no link that can fill, and no network that takes its cores. So we ask of one server of eight cores and one driver, each machine in turn:

1. Does a server with parcels carry the fleet's batches beside its network, at lingers of 128, 90 and 64 ms?
2. What does its profile look like there, and which goroutine waits for what?
3. What does plain TCP carry between the same machines, and how far apart are their clocks? Servers beat by the wall clock.

### Their answers, at 2715cfd0

| Linger, ms | Shares a second | Connected before the load, s | µs a share | p50, p99 in ms |
|---|---|---|---|---|
| 128 | 251,000 | 10 | 14.3 | 49, 555 |
| 90 | 328,000 | 10 | 11.7 | 67, 2,799 |
| 64 | 417,000 | 10 | 10.2 | 333, 3,553 |
| 128 | 251,000 | 35 | 11.6 | 290, 4,613 |
| 64 | 417,000 | 35 | 8.5 | 67, 706 |

**The waits are void.** One sender's tunnel drops packets from about 230 MB/s. Plain TCP at 228 MB/s had a p99 of 1 to 5 s from one sender, and of 7 to 115 ms from two. In the first three runs, a whole core was still touching the heap's floor.

The server took 2.7 cores at the long linger, and 3.5 at the short one, with 2.8 idle. So one more share cost 4.5 µs, and 1.6 cores did not go by the share. No lock mattered, and the busiest goroutine ran for 40% of the time.

*A wrong guess.* We concluded that a server had room to spare. The next run showed a queue beside idle cores, which the rig does not have.

## The questions for 98 machines, before the next changes

One server carries the fleet's batches with a third of its cores idle, so its cost alone does not explain a p99 of 1,475 ms. One machine cannot hold 40,000 emitters, and the rig has no hedges, lists or repair.

1. With the whole of `fleet.json`, in which phase of a save, and at which machine, do the slowest entries lose their time?
2. What does plain TCP need for the same traffic on the same machines?
3. Does the linger stay at 64 ms, now that it follows the servers' processors, and do the links carry that?

### Their answers, at aa756baa: servers did not read

The p99 was 1,401 ms. With three out, a batch needed a median of 130 ms from its relay to being read, where plain TCP went there and back in 51. Yet the servers had 1.6 cores idle.

In a trace, 35 of the 40 relays' connections waited for one of the four places in which frames are taken. A place is held while its goroutine waits for a thread, which took 1.6 times as long as its work.
And the server had cut itself to six threads, to leave cores to the tunnel. Lists, repair, rewriting and system calls filled those, and the committer waited for one for 45% of the time. Both rules were [our own cures](server-on-real-machines.md) of earlier runs.
That queue then drove the linger from 64 ms to over 140, and filled the relays' queues.

So we ran it again with twelve threads, and thus six places. The p99 was 3,424 ms, but twice as much was stolen. These are the seconds of the seven honest servers, sorted by what was stolen in them. The third column is from the next cluster.

| The queue in front of a server, ms: median, p90 | Six threads | Twelve | 4f6e699f | Plain TCP within a site, in all three: median |
|---|---|---|---|---|
| Under 0.25 cores stolen | 3, 103 | 3, 6 | 0, 4 | 5 to 6 |
| Under 0.5 | 10, 108 | 4, 33 | 1, 7 | 6 to 9 |
| Under 1 | 17, 138 | 6, 61 | 4, 20 | 7 to 19 |
| Under 2 | 53, 192 | 13, 173 | 16, 94 | 14 to 30 |
| More | 152, 261 | 170, 267 | one second only | 50 to 73 |

Taken by their p99, the two runs would have said the opposite. **Above two stolen cores the tunnel itself queues,** and the machine took in only about 200 MB/s.

The loudest host has 1.3% of all entries, so it can be the p99 by itself. It was, once servers queued: its machine had a p99 of 4,063 ms, and the usual one 1,277. Its batches waited up to 1.5 s to be sent, and as long after their receipts.

## The question for the same machines, after the first changes

A server now has spare threads, reads its relays in rounds, and uses its ballots again. The rig had not shown the queue that those are meant to remove, so it cannot judge them either. Is that queue gone, and what gives out next?

### Its answer, at 4f6e699f: the disk

The queue was gone, and the p99 was 647 ms. This was another cluster, from whose servers half as much was stolen, and we did not time the changes apart.

Merges began in second 36. A disk then wrote about 1,000 MB/s and read 500, where it had written 550. On two of the seven, the p90 of a synced write rose from 2 to 5 ms to between 10 and 40, and stayed there. We suppose that their hosts limit them.
One of them then read up to 300 ms late with nothing stolen, and the fleet's median rose from 165 ms to between 200 and 570.

We also found that the load machines' heaps, which we had touched beforehand, were given back while the hosts waited for the start. They are now touched again just before it.

## The same question, at 06798731: collections

This commit had no floor under the servers' heaps. Each server collected every 8 to 15 s, for 250 to 790 ms, and a queue of 130 to 270 ms stood in front of it meanwhile. These machines' disks also stalled above 450 MB/s.

So we gave some of the servers `GOGC=1000` in a run of 24,000 hosts. They collected once, and the others four or five times. The p99 of the way to them was 56, 88, 88 and, on one that was stolen from, 228 ms, against 74, 171 and 230. The floor went back in.

A relay collects every 3.5 s for 70 ms. That meets 3% of the batches, whose way back then has a p90 of 119 ms instead of 26. With `GOGC=1600`, half of the relays collected a quarter as often, but their p99 was 170 ms against 42.
We suppose that fresh pages cost more than was saved, and changed nothing.

**The rebuild of the whole fleet called 3,677 honest hosts `incomplete`,** because fewer than seven servers testified, though it had all of their entries.
It began 22 s after the load, with three liars, and with two honest servers still 1.3M and 5.2M entries behind. We have not shown that this was the cause.

## The questions for the last runs

1. What is the fleet's p99 on the code that we release, in three runs on one cluster?
2. If it misses, what is the largest fleet that these machines hold within 250 ms?

### Their answers, at cdebe3b1

The first is [the earlier result](#the-earlier-result-at-cdebe3b1) above. For the second we found no size: 16,000 hosts had 522 ms, and 8,000 had 276. We tried nothing smaller.
With 16,000, three quarters of the slowest 1% waited for one server's first round, in the two seconds in which the three left. With 8,000, about 70% lost their time on starved machines of hosts.
There one of the three caught up after 27 s, and the other two had not when we rebuilt.

**The run that refused entries also raised seven false `clock` findings,** which say that a clock was put ahead by over ten seconds or that the machine stood still. All were of hosts on one machine, from their first entry. [A slow start](bugs/slow-start-looks-like-a-jump.md) gave that very finding in a test, and has been fixed since.

We have never run this size with spools on disks, or with every emitter checking its own signatures.

## The question for a few machines of each size: what is stolen time?

Up to 5.7 of a machine's 8 cores were stolen. Is that other tenants' work, our own machines on one host, or the host's work for our packets and wake-ups? Which size of machine is disturbed least?
Our own machine is one sample, so we ask ten of each size, with plain loops and no product.

### Its answer: the wait for a host's core, at each wake-up

| Stolen from ten machines of eight cores, % | Median | Mean | Worst |
|---|---|---|---|
| Idle | 0.1 | 0.2 | 1 |
| All cores busy without a pause | 0.2 | 1.3 | 15 |
| Each works 4 ms and sleeps 4 | 0.7 | 3.7 | 48 |
| Each works 0.2 ms and sleeps 0.2 | 3.6 | 5.5 | 35 |
| Each only wakes, every 0.2 ms | 2.3 | 4.4 | 25 |
| 44,000 packets a second, and no other work | 14 | 16 | 31 |

So a machine is stolen from by how often it wakes, on a host that is busy at that moment. A machine that is tested while it is idle tells nothing.
The busy ones are other tenants. In five earlier runs, the stolen time of 48 machines moved together, by the quarter second, in one group of two to five at most.
It lasts for minutes: from one run to the next it has a correlation of about 0.5, and with a trial of eight seconds only 0.1 to 0.4.

Machines of one, two and four cores lost about the same share. But the tunnel takes 1.3 cores at 44,000 packets a second, whatever their size. It swamped those of one core, and doubled the round trips of those of two.

## The question for a quarter of the fleet: which lab disturbs least?

Stolen time is the wait for a host's core at each wake-up, and a process of 833 emitters is forced to collect every six seconds. With each relay and each machine of hosts as busy as in the whole fleet,
what is gained by a heap that is not collected, and by keeping idle cores from halting? Are half as many relays better or worse?

### Its answer, at 0d4cc111: the relays

These are 10,000 hosts for 28 s with no faults, in the order of the runs. The servers had cores to spare, and each of their rounds had a p99 of 20 to 30 ms.

| Hosts' heaps | Relays | p50, p99 in ms | p99 of the way back to the relay | of its queue | of the way back to the host |
|---|---|---|---|---|---|
| As before | 10 of 4 cores | 174, 1,581 | 333 | 420 | 110 |
| Not collected | the same | 165, 881 | 297 | 112 | 73 |
| Not collected, and no core may halt | the same | 299, 1,155 | 441 | 649 | 64 |
| As before | the same | 143, 481 | 183 | 42 | 48 |
| Not collected | the same | 169, 1,065 | 323 | 525 | 73 |
| Not collected | 10 of 8 cores | 139, 541 | 151 | 26 | 96 |
| Not collected | 6 of 8 cores | 188, 2,884 | 451 | 915 | 128 |

**The weakest relay decided each run,** so they cannot show what the heap gains. Its readers of the servers waited for the fan-out's lock for two thirds of their time, and for a thread for up to 160 ms.

The hosts' collections were not for lack of room. An emitter forces one every few seconds to wipe dead keys, and in a shared heap that took 60 ms at the median and 1,525 at worst.
It was also what gave the touched pages back. With `load_heap_bytes` there are none. We did not split a machine's hosts among more processes, as each would check the same signatures again.

*A wrong guess.* We kept the cores from halting with a loop of the lowest priority, since busy cores are hardly stolen from. Every machine then lost half a core, however good its host, and the median nearly doubled.
We suppose that the host's own work for a machine counts against the same allowance of cores. We took the loop out.

*A mistake.* The large heap was at first touched as one block, which the runtime cleared on one core in a fifth of the processes. That added 40 s to each run.

## The questions for the whole fleet, with the mended lab

1. Did a change between 4f6e699f and 0d4cc111 make the fleet slower? The two have never run on one cluster.
2. What comes in to a server, by kind, and why does a share cost it twice as much as in the rig?
3. Are 60 relays better than 40?

### Their answers: no change made it slower, and the weakest of seven sets the pace

| In their order | Relays | p50, ms | p99: in all | Before, during and after the faults | Most cores stolen from one of the seven | Plain TCP's p99 to the last of seven |
|---|---|---|---|---|---|---|
| 0d4cc111 | 40 | 326 | 1,671 | 598, 1,458, 2,007 | 0.8 | 229 to 341 |
| 4f6e699f | 40 | 518 | 3,326 | 794, 2,752, 8,978 | 1.5 | 243 to 381 |
| 0d4cc111 | 60 | 494 | 11,862 | 520, 8,519, 18,874 | 2.3 | 284 to 701 |
| 6b9aa421 | 40 | 741 | 26,870, with 42,242 refused | 1,474, 34,340, 24,903 | 4.0 | 490 to 999 |

None was rebuilt. The commit that once had 647 ms was the slower of the first two. We ran no second pair, since the servers, which were chosen once, lost more to other tenants in each run, and that decided the order.
Since then they are chosen before each run. Sixty relays were a little better than forty before the faults, which is within the noise.

A server took in 259 MB/s: parcels 242, lone shares 8, checkpoints 5, echoes 3 and lists 1. A third of all batches were offered to a spare relay too, before any fault.
With one of the seven starved, the servers asked each other 20 MB/s of questions, on the very link that was short.

**A share is not dearer than in the rig. There are fewer of them.** A server used 2.9 to 3.8 cores, where the rig uses 3.5. But the linger had grown to about 110 ms, so those cores went over 273,000 shares a second and not 417,000,
and 1.6 cores do not go by the share. Three times as many checkpoints came as in the rig, for 0.2 cores, and the lists, which the rig lacks, took 0.26. The tunnel took 1.7 more beside the program.

After 25 to 50 s, five of the seven disks had spells in which a synced write had a p90 of 25 ms instead of 2. The loudest hosts then got nearly all of the backlog: in the three worse runs they were the slowest 1% by themselves.
No packets were lost. Of 5,625 that one machine of hosts sent again, 5,545 had arrived.

## The question for 25 disks

Servers' synced writes stall for seconds after about 12 GB. Which way of writing avoids that: logs that are overwritten in place, or writing each byte once? A small program writes in each of five ways, with no product.

### Its answer

| Mean of ten runs, ms of a synced write | p90 | p99 | Longest |
|---|---|---|---|
| New logs, deleted after they are rewritten | 3.7 | 11.6 | 61 |
| Ten logs, overwritten in place | 2.9 | 8.6 | 39 |
| The same, and the rewriting yields | 2.7 | 8.1 | 50 |
| Three logs, overwritten in place | 2.2 | 6.5 | 35 |
| Each byte once | 2.7 | 6.4 | 31 |

In the first round nearly every disk slowed after 45 s, whichever way it was written. None stalled as in the fleet.

## The questions for the faults at full size

None of these has been run with 40,000 hosts since parcels.

1. What is the p99 of `fleet.json` after the changes that the last answers led to, and with the three killed instead?
2. What does it cost when a relay is killed, a server stalls, a link between sites is cut, or a whole site is?
3. How soon do saves resume after all ten lose their power? Do the links carry the doubling?
4. Do a lower priority for our programs, or fewer threads in relays and hosts, help the tunnel? Half of the machines try it in a run that is not the headline's.

### Their answers, at be547232 and ed973cbe

| In their order | p50, p99 in ms | What it showed | Most cores stolen: one of the seven, relay, hosts |
|---|---|---|---|
| Three lie | 291, 12,124 | The p99 was 802 before the faults. Four relays then starved under a new bound on their queues, which has been replaced. | 1.7, 2.2, 3.6 |
| Three are killed | 287, 1,393 | 778, 2,146 and 1,220 before, during and after. Half of the machines had the settings of question 4. | 2.1, 2.3, 4.2 |
| A relay is killed for 10 s, and later a server stalls for 6 | 211, 528 | Neither showed. The server caught up after 20 s. Another, on a slow host, never kept up. | 0.7, 1.7, 4.8 |
| One link between sites is cut for 10 s, and later a whole site for 8 | 334, 15,335 | Without the link, the worst second had a median of 712 and a p99 of 4,882. Without the site, the two others kept a median under 300. Once it was back, all hosts had a median of up to 2,932, and the backlog took 20 s. | 0.9, 1.9, 4.7 |
| All ten lose their power | 12,648, 24,642 | From their start, they listened after 3 to 6 s, saved after 7, and reached the full rate after 16. These were ten machines that we had not chosen. | 4.6, 2.1, 4.2 |
| 16,000 hosts: three lie, and later the load doubles for 10 s | 151, 295 | The doubling's seconds had a p99 of 284 to 372. The whole fleet's would need twice what these links carry. | 1.6, 1.8, 4.6 |
| 20,000 hosts on the best 27 machines, with 33 relays: three lie | 154, 422 | 286, 536 and 331. One server was most of the slowest 1%. It was not rebuilt. | 2.4, 2.2, 3.8 |

Nothing was refused. In all but the last, every entry was rebuilt past three liars, and every host was `intact`. With 40,000 hosts the three that returned took in only two thirds of the live load, and so fell further behind until it ended.

**A machine that loses more than one core takes in at most 200 to 240 MB/s,** and a server needs 250. The queue stands in front of the machine, since plain TCP waits in it too.
We lowered our programs' priority for five seconds at a time, in case they held up the tunnel. Plain TCP to a server then took 10, 50 and 271 ms at the median, p90 and p99, against 10, 50 and 229.

Relays with two threads instead of four used 7% less, but their way back had a p99 of 111 ms against 70. Machines of hosts with five threads instead of eight used 12% less and were no slower, so we kept that.

*Two mistakes.* The first run without power is void: our script had not synced the servers' cluster files, so none started again. And the first two runs had 14 false `stopped` findings.
The lab had touched its heap on so many goroutines that some emitters did stand still for a second, before the load.

## The question before the release

The bound that starved relays has been replaced, and only a model has run the new one. Do relays still starve under the whole fleet while three lie? One run, without a rebuild.

### Its answer, at 761838fb: a disk stalled instead

The p99 was 23,593 ms, and 73,106 entries were refused. Before the faults it was 589. While three lied, the disk of one of the seven stalled for eight seconds, with nothing stolen, and the fleet saved a quarter of its load.
This time the backlog was shared, at a median of 3 to 6 s, but the loudest hosts again waited six times as long. So the run does not say whether relays starve.

## The questions for the last runs, with the mended lab

1. What is the fleet's p99 on the code that we release, in three runs on one cluster?
2. If it misses, what is the largest fleet that these machines hold within 250 ms?

We fix the rules beforehand. There are 76 machines of eight cores and 60 of four, and the roles are given anew before each run, as [the method](#the-method) says. A smaller fleet has one relay and one machine of hosts for each 600 hosts.
We begin with 12,000 hosts, and go up or down by 4,000.

Their answers are [the result at 9bd25d76](#the-result-at-9bd25d76) above. We ran 16,000 hosts once and nothing between that and the whole fleet, so we do not know the largest fleet that holds. For the smaller fleets the hosts connected only 20 s ahead.

## The questions about a regression

Our worst runs are of the newest code, and only many machines have links that fill and disks that stall.

1. Is abd86f5f slower than 0d4cc111? Each runs twice on one cluster, by turns, with the roles given anew before each run.
2. Is it the store's layout? One more run of abd86f5f has servers with 18 GiB, which write three times as before.
3. What gives out first while three lie: a link, a disk, the relays' bound, or replay?

A small cluster first played 300 hosts, to test the scripts.

### Their answers: it is twice as good, and the links are full

None of these was rebuilt, and nothing was refused. The last run came after we had seen the first.

| In their order | p50, p99 in ms | Before, during and after the faults | Most cores stolen: one of the seven, relay, hosts | Plain TCP's p99: seventh of ten, last of seven |
|---|---|---|---|---|
| abd86f5f | 194, 721 | 330, 659, 905 | 0.7, 2.0, 4.5 | 72, 343 |
| 0d4cc111 | 309, 2,048 | 549, 3,146, 1,761 | 1.8, 2.0, 4.1 | 93, 505 |
| abd86f5f | 181, 561 | 291, 465, 676 | 0.7, 2.4, 2.9 | 81, 315 |
| 0d4cc111 | 256, 1,196 | 395, 3,178, 942 | 2.0, 1.4, 4.1 | 88, 474 |
| abd86f5f, with 18 GiB | 231, 643 | 352, 745, 606 | 1.4, 1.3, 4.5 | 76, 403 |
| abd86f5f, with the linger held at 64 ms | 291, 9,961 | 281, 10,355, 12,780 | 0.8, 1.0, 1.9 | 166, 436 |

So the runs of 24 to 47 s were probably the machines' doing. No synced write of the seven took over 76 ms here, and the older layout only wrote 710 MB/s in place of 500.

**A link can be full with nothing stolen.** In the first run plain TCP needed 300 ms to a server that had lost 0.2 cores and had two idle. So from the third run on, the trial measures what each machine can take in.
With no product, the median was 300 MB/s and the best 400. A server needed 293 at 417,000 batches a second, 284 at 374,000, and 259 at 267,000. The two servers with the narrowest links in the trial then lagged in the run.

- **Second copies were 3% of the batches, but 8% of the entries.** A flush went by both relays with all that was unsaved before it, and the loud hosts flush all the time. We had always counted batches, and missed it.
- **A server that lags while ten are up is the p99 once three are out.** It used 1.2 cores more than the others for the rest of the run, and held 94% of the slowest 1% during the faults.
- **A short linger is no cure.** At 64 ms the links carried 93% of the load while three were out. Before that the median was 184 ms, against 164 with the usual rule.

*A mistake.* The relays kept no backlog in these runs, since their disks reported less than a tenth free. So nothing was replayed, and all catching up was repair. A review of the metrics found that.

## The question after the changes for full links

Loud hosts' flushes no longer go by both relays, and the seven do no other work while three are out. Do the links now have room, and what is the tail then? Two runs, without a rebuild.

### Its answer, at c1e2df01: a rest ends in a burst

This cluster had older processors, and links with a median of 380 MB/s.

| In their order | p50, p99 in ms | Before, during and after the faults | Most cores stolen: one of the seven, relay, hosts | Plain TCP's p99: seventh of ten, last of seven |
|---|---|---|---|---|
| c1e2df01 | 188, 463 | 293, 356, 520 | 0.4, 2.6, 2.4 | 79, 173 |
| c1e2df01 | 215, 918 | 383, 1,044, 741 | 1.2, 1.9, 2.7 | 84, 295 |

Second copies fell to 3% of the entries, and a server took in 268 MB/s at 351,000 batches a second. But the rewriting of logs, which now rested while three were out, began again in second 47 on all seven at once.
They wrote up to 1,750 MB/s, and synced writes took up to 647 ms. Seconds 46 to 54 were the whole slowest 1% of the first run.

*A mistake.* We had given the link so much weight that the machine with the widest became a server twice, though it needed half as long again for all that touches memory. It alone drove the linger to 140 ms.
The trial now times loads from memory too, and counts no link as wider than 400 MB/s.

## The question before the last changes are closed

Rewriting no longer rests while three are out. Is the burst gone, and do the three that return now help sooner? Two runs, without a rebuild.

### Its answer: the same code has a p99 of half a second or of twenty, by the machines

| In their order | p50, p99 in ms | Before, during and after the faults | Most cores stolen: one of the seven, relay, hosts | Longest synced write of the seven, ms | Plain TCP's p99: seventh of ten, last of seven |
|---|---|---|---|---|---|
| 30315339 | 428, 20,185 | 510, 26,083, 20,840 | 1.5, 2.2, 4.0 | 6,268 | 134, 376 |
| 30315339 | 215, 1,212 | 508, 1,409, 1,040 | 1.2, 2.1, 4.5 | 1,411 | 118, 382 |
| a0aedba9, on another cluster | 174, 1,343 | 299, 1,491, 1,507 | 1.4, 2.2, 3.7 | 45 | 85, 405 |

*A mistake.* The first two runs were meant for the new code. Its build had failed, and we started the machines without looking. They ran a commit that saves just as c1e2df01 does, which had 463 and 918.
So by accident we have the same code on two clusters. On this one, three of the seven disks stalled for seconds, one of them from second 12 on.

In the third run the burst was gone. Seconds 31 to 40, with three out, had a median of about 175 ms and a p99 of 241 to 293, and the return was over by second 50.
The whole tail was one spell: in seconds 41 to 48, one of the seven lost 2 to 3.3 cores and took in as little as 167 MB/s.

## The questions for the runs of the release

1. What is the fleet's p99 on the code that we release, in three runs on one cluster? What is it with the three killed instead?
2. If it misses, what is the largest fleet that holds 250 ms three times?

We fix the rules beforehand. Every run that starts its load is reported, and the first cluster that starts is the one that is used. The programs have no patch.

- The whole fleet gets 73 machines of eight cores and 52 of four. It runs three times with liars, each rebuilt past three liars, and then once with the three killed, without a rebuild.
- Roles are given anew before each run. In each site the seven that stay honest get the best machines of the trial, and then the three.
- Smaller fleets get a second cluster, with 48 machines of eight cores and 39 of four, and one relay and one machine of hosts for each 600 hosts. Each run is rebuilt.
  We begin with 16,000 hosts. After a miss we go down by 4,000, and after three runs within 250 ms up by 4,000, for as long as our time lasts.

Their answers are [the result](#the-result) above. We stopped once 4,000 hosts had held three times, since each larger size had missed already.
