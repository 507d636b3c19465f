# Ten real servers, and where they give out

**Part.** Saving.

**Subject.** 40,000 hosts, three sites, and the knee.

**Status.** Record.

The final tables are in [docs/performance.md](earlier-figures.md#on-real-machines). This is how we got there. Every
figure is of one run, on 8-core virtual servers that lost 0 to 4 cores to other tenants, so small differences mean nothing.

## Getting 2M entries a second saved at all

40,000 hosts, no faults. Only the receipts were checked.

| Change | Load machines | Result |
|---|---|---|
| A fixed linger of 80 ms | 10 | 56% saved, the rest refused; p50 3.7 s |
| A fixed linger of 170 ms | 10 | 84% saved |
| A linger that follows the servers' load, and huge pages | 10 | 91% saved |
| The emitter's 4 ms grid and cheaper reading back; prefetching in the server | 10 | all saved, p99 614 ms |
| The store's index off the commit path | 16 | p99 565 ms; about 295 after the first 3 s |
| The collector's target at 300% (61c394f) | 16 | p99 291 ms |

In the first run the index took 63% of a core on the commit path, and the emitters spent a quarter of their time encoding
again what they read back from the spool: falling behind made them slower. Before the last, a collection came every 2.5 s
and took 160 ms.

## Three liars come back

Servers 1, 4 and 7 acknowledge and drop for 15 s at 2M a second, and then have 30M entries each to repair.

| Version | Result |
|---|---|
| 964f2d1 | 100,000 to 200,000 entries/s repaired. Two were still behind after 4 minutes, and we gave up without a rebuild. The liars themselves were also too slow then. |
| The survey taken from the peers' lists; fragments checked later | About 600,000/s each. In a run of 45 s, p99 was 216 to 225 ms in most seconds, also while they lied, 565 at the swap, 270 to 716 while they caught up, and 545 in all. No rebuild. |
| Repair steps back on a busy server (b11b75a) | 70 s: p99 1,679 ms, 5.1 s as they returned, and still 1 s at the end. 40,127 refused. |
| It steps back by the process's use of its cores (330a28c) | 70 s: p99 717 ms, 4.3 s as they returned, mostly under 500 ms ten seconds later. 11,930 refused. |

The first try at stepping back looks worse than none. The runs differ in length and in stolen time, so we do not know
that it was. In all of the last three the return cost more than the lying.

## The first full rebuild raised 190 false alarms

All 139,958,261 saved entries came back, but 190 hosts were `incomplete`. Sixteen machines were rebuilding under one
grant, a key could have 512 connections, and the slowest honest server refused 7,458. With three liars that left six
witnesses. One machine had never come near the limit. Investigators now get 4,096, and the same run, still under one
grant, had no violation. The other runs after the first gave each machine its own grant, as 990 machines would have
needed. Rebuilding 40,000 hosts took about 70 s, at 2M entries a second.

## A cut while two servers catch up

At 1.5M a second (b11b75a), servers 7, 8 and 9 were cut off ten seconds after the liars had returned. Servers 1 and 4 were
then in every quorum. Entries waited 13 to 15 s, 11M were refused, and it outlasted the cut. The emitters were told "this
server is catching up", which means that 65,536 offers were waiting for six peers to say that they hold no rival. Nothing
saved was lost. **We did not find out why that queue filled.** (Not seen again in the second round, which did not repeat this exact overlap.) At 1M, on 330a28c, the same faults gave a p99 of 354 ms, but
both the rate and the code differ, so this does not show that it is fixed. There a third of server 1's processor time
during the cut went on listing its changes for its peers. That is where we would look first.

Refusals come sooner here than they would in a real fleet: 2,500 hosts shared a spool that holds six seconds of their entries.

## Power cuts

Ten servers and forty 1-core emitter machines, 200,000 entries a second, with spools and data on disks that drop what was
not synced, and the lab's records on disks that do not. Five power cuts and two partitions in 100 s lost nothing saved.
Every process started again on what it found, with no repair by hand. When all ten servers were off for 4 s, the longest waits were about 6 s.

## From 720 ms to under 200

A second round began by recording each server's commits, memory and socket queues every second, beside that second's p99.
Averages had hidden all of what follows. These machines lost almost no time to other tenants. Each figure is one run at 2M.

**Fresh memory, not the collector.** With three servers down for 15 s, p99 was 721 ms (1ddbc9b). But most seconds had
exactly 205 ms, which is the linger and the round trip. The others were those in which a server's memory *grew*, mostly
before a collection and not during it. The first touch of a page costs these machines some 20 µs, and the commit path did
much of the touching, under its lock. A slow commit made the next one larger, which touched more. Raising the collector's
target, our last fix of the first round, had made the heap grow for longer. The commit path now reuses its memory, and the
heap is [faulted in ahead of its use](one-machine.md). With [pacing](pacing.md), three liars cost 212 ms.

**BBR.** With a site cut off, p99 was 250 to 450 ms although no commit was slow. We read the emitter for something that waits
on a dead connection, and found nothing. These machines default to BBR, which all but stops each connection for 200 ms in
every ten seconds. Seven of ten hides that; seven of seven cannot. In one run half of the load machines used CUBIC. Of six
of each, over the cut's ten seconds, the worst second was 236 ms with CUBIC, and with BBR five had one of 288 to 311. Emitters now ask
for CUBIC, where the system lets them.

**One lock.** A shorter linger then gave 191 ms with three liars, but 930 and 1,044 ms through a doubling and a cut, where the
longer one had given 226 and 322. The slower servers had 70 MB waiting in their sockets and a third of their cores idle.
Dumps showed 11 to 15 of the 16 connections queueing for the committer's lock, which each took for each record. It was held
for about a microsecond, but once a queue forms every hand-over wakes a thread. No CPU profile shows this. Connections now
add to a group through eight locks, which the committer takes together (dd723f1). The same faults gave **206 ms**, and 233
in the worst second. The price is one more copy of each record.

| Linger at 2M | Batches/s | Liars | Doubling and cut |
|---|---|---|---|
| 170 ms, one lock, BBR (27d1a0f; liars at 3e77d67) | 197,000 | 212 | 226, 322 |
| about 145 ms, one lock (2662e26) | 233,000 | 191 | 930, 1,044 |
| about 150 ms, eight locks (dd723f1; liars at bcc5b8b) | 237,000 | 196 | 206 |

**Messages.** With 1,000 emitters of 40 hosts each on the same machines, p99 was 618 ms, and the single thread that carries
each server's traffic through its tunnel was full. Each emitter sent a batch or two every 4 ms. When servers are busy, an
emitter of up to 256 hosts now cuts every 40 ms (bcc5b8b). That makes 14% more batches, and most seconds had 210 to 235 ms.
The run's p99 was 397 ms, from every fifth second, in which the load itself ran up to 335 ms late.

## 990 emitters, on 500 machines

The aim was 1,000 machines. A first request for them failed after 20 minutes. The second time we grew a cluster in steps:
450 machines took 18 minutes to join, and the last 500 would have used nearly all the machine time that was left. So 490
one-core machines ran 990 emitter processes, each with its own spool and connections. The servers saw the intended
connections, but from half as many addresses. After every run all hosts were rebuilt with three liars, with no violation.

| Hosts an emitter | Entries/s | Cut | p50, p99 (ms) | Commit |
|---|---|---|---|---|
| 1 | 49,500 | | 91, 132 | 14deeb9 |
| 40 | 1.2M | every 40 ms | 186, 1,319 | 14deeb9 |
| 40 | 1.98M | every 40 ms | 188, 6,586 | 14deeb9 |
| 40 | 1.98M | once a linger | 10,682, 28,049, with 94,252 refused | 158fa52 |
| 40 | 1.98M | once a linger | 412, 17,826 | 158fa52 |

**With 40 hosts each, neither rate held 250 ms.** Four or more servers took fewer batches than were offered, with quick
commits and cores to spare. They were those that lost most time to other tenants, up to 2.2 cores, and our own 490 machines
may have been those tenants. Each tunnel's one thread was 64 to 91% busy. That 1.2M was no easier in kind points at messages
rather than bytes: both rates make some 25,000 a second on each server. We did not prove it.

The last two rows tried a design with a quarter of the messages: a small emitter cuts for all its hosts together. They say
little. In the first the load began 13 s late. In the second the machines had 14 s to enroll and open 39,600 streams, and four
servers lost one to three cores. The commit after 158fa52 removes it.

**It is probably the better design.** Later we ran both on the sixteen large load machines, with 1,000 emitters at 2M, once each.
The 40 ms grid gave 146 and 379 ms (p50, p99), and one beat a linger 121 and 285, with 18% more batches and 9% less server CPU. By then
the promises had been checked on 14deeb9, and there was no time to check them again. Bring 158fa52 back, and measure it on many machines.

A rehearsal on 50 machines once gave 252 verdicts of `damaged`. They were right: our script wiped all ten servers after the
next run's hosts had saved their first checkpoints on them. The script erred once more, in a first run at 3M (p99 220 ms): it killed
and wiped the servers two seconds before the rebuild ended, and 8,621 hosts were `incomplete`. The published run is the repeat, with time
to finish. It had no violation, and a worse p99.
