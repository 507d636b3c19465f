# Agreement on real machines

**Part.** Saving.

**Subject.** What links, disks and stalls do at the fleet's rate, now that servers agree before they store.

**Status.** Record.

## The questions for three machines

One machine has no link that can fill, and its servers share one disk. So we ask of one server of eight cores and two drivers:

1. What does plain TCP carry into a server, and how many of its cores does that take? The fleet needs about 290 MB/s, and 445 in the doubling.
2. What does its disk sustain, and how long does a small sync take beside large writes? A save now waits for two syncs.
3. How often does the machine itself stall?
4. Does the real server carry the fleet's batches there, and what stops it first?

## Their answers, at 73d2b7d9

Each figure is of one run, on virtual machines whose traffic goes through software tunnels. An Ed25519 check took 86 to 112 µs there.

**The link** carried 306 to 415 MB/s from 20 or 40 senders, mostly about 345. That took 2.1 of the server's cores, and another 1.4 were stolen meanwhile. So the steady fleet fits, and its doubling does not.

**The machine** rarely stalled. A sleep of 1 ms took at most 18 ms in 60,000 tries. One disk stalled once for 475 ms.

**The disk is fast, but the page cache is slow.** We first took 270 MB/s for the disk's limit. It is the price of fresh pages, about 10 µs each, since these machines give free memory back to their host.

| Writes of 2 MB, each synced | MB/s | Processor seconds a GB |
|---|---|---|
| Appended through the cache | 262 to 474 | 2.7 |
| The same, dropping the pages after each sync | 986, 999 | 0.5 |
| Appended directly | 1,300 | 0.2 |
| Over cached pages | 1,500 | |

Beside the first of those, a sync of 32 KB took 1 to 3 ms, with a p99 of mostly 4 to 18.

**The server did not carry half of the fleet.** This is `BenchmarkFleet` with a fixed linger of 64 ms and three peers silent.

| Hosts | Store | Shares offered a second | µs a share | p99 | |
|---|---|---|---|---|---|
| 40,000 | disk | 416,000 | 21 | 36 s | 8M refusals and 1.4M questions, with a third of the cores idle |
| 40,000 | memory | 416,000 | 32 | 37 s | 1.9M questions |
| 20,000 | disk | 208,000 | 28 | 11 s | |

The server gets about 4.3 cores there, and its profile is flat. So it needs to cost about 8 µs a share on such a machine, or get fewer batches.

## The question for 32 machines

No more than 4,400 whole emitters have run since servers agree, and one machine cannot hold 40,000. The first start of that many once collapsed, whatever their rate. So, at a twentieth of the rate:
do 40,000 emitters start, and what do 40,000 streams do to the lists, to the return of three liars, and to a rebuild?

### Its answer, at 73d2b7d9

This is one run of `fleet.json` at 100,000 entries a second, which made 74,000 batches. It had 36 relays on nine machines, and 52 load processes on thirteen, with spools in memory and shared checks.

The fleet started within 20 s, and all 6,998,924 entries were rebuilt past three liars. **The p99 was 393 ms.**

| | p99 of a second, ms |
|---|---|
| Steady | 176 to 249, with a median of 150 |
| The first four seconds of the liars | 270 to 959 |
| The rest of their time | 179 to 463 |
| The 18 s after their return | 225 to 635 |

- A quiet host waits for its whole linger, and a save then takes 86 ms, of which 60 are distance. So a linger of over 130 ms cannot meet the target.
- The three needed 41 s to catch up on 15. One repaired 50,000 entries a second, received about 1.5 kB for each, and grew to 5 GB.
- An idle fleet cost a server 1.2 cores, and its tunnel as much again. A share cost 18 µs on top of that.
- A batch cost its relay 330 µs, and its emitter 690.
- The rebuild took 58 s, mostly of waiting.

## The same rig after the first changes

| Commit | Hosts, linger | Shares a second | µs a share | p50, p99 in ms |
|---|---|---|---|---|
| 79fbf8bc: runs of echoes, cheaper storing | 20,000, 64 ms | 208,000 | 13.9 | 59, 548 |
| | 40,000, 110 ms | 281,000 | 15.7 | 66, 813 |
| 0212120a: the heap's pages ahead of use | 40,000, 110 ms | 280,000 | 11.0 | void |

The tails at 79fbf8bc came from stalls while the heap grew. In the last run the driver fell 21 s behind beside a server that was 70% idle. We had not tested that link, which was a mistake.

## The question for 95 machines

One driver cannot stand for forty relays, and the rig has no hedges, no adapting linger and no repair. With the whole of `fleet.json`, what gives out first? We ask while there is still time to redesign.

### Its answer, at 0212120a and a few commits more: congestion collapse

We started 13 servers, and used ten. Plain TCP from 40 senders carried 240 to 510 MB/s into those. There were 40 relays of four cores, and 42 load machines of eight, with spools in memory and shared checks.

**The fleet collapsed before any fault, and never recovered.** The median was 716 ms in the first second, 1.2 s in the sixth, and 29 s in the thirtieth. Of the 38,095 hosts whose load ended in time, 419,214 entries were refused. The rest drained 130 s after the last arrival. We did not rebuild.

| On server 0, around second | 7 | 22 | 49 |
|---|---|---|---|
| Entries stored a second | 1.9M | 1.2M | 0.86M |
| MB/s received | 228 | 184 | 147 |
| MB/s of those that were stored shares | 156 | 95 | 71 |
| MB/s sent | 16 | 90 | 21 |
| Late echoes a second | 5,600 | 60,000 | 6,800 |
| Open votes | 25,000 | 28,000 | 133,000 |

Relays and load machines had most of their cores free. No server ever received more than about 245 MB/s. From the third second on, some hosts waited 20 s and more while the median was near 1 s.

### The second run, at 79e07ed0

The intake no longer waited for one lock, relays held back what servers had not read, and votes in a queue caused no questions. We chose ten servers of 19, with links of 370 to 460 MB/s, and had 39 load machines.

**The fleet no longer collapsed, but the median was 733 ms, the p99 was 15 s, and 245,215 entries were refused.** We did not rebuild.

- Five servers lost one to 2.5 cores to other tenants, although they had lost none in the test just before. The other five had queues of under 5 ms until the faults.
- The hosts began at the shortest linger, with 349,000 batches a second, and took 10 s to lengthen it.
- Two servers were slow for 4 s, and then got only a third of the offers for 20 s, with empty queues. When three others left, everything waited for one of them.
- With three out, the seven stored 2.8M entries a second for some seconds. So the capacity is there.
- One restart took 31 s.
- The three that had returned repaired next to nothing, even after the load had ended.

### The third run, at 04181710

One goroutine now counted all echoes, the linger was long from the first answer, and a slow server missed long stretches of few hosts.

| | Before the faults: median of a second, ms | p99 then | p99 in all | |
|---|---|---|---|---|
| 40,000 hosts, 2M a second | 217 to 696 | 983 | 11,272 | Of the 33,845 hosts that had ended 18 s after the load. Not rebuilt. |
| 24,000 hosts, 1.2M a second | 161 to 327 | 463 | 1,540 | None refused. All 83,992,520 were rebuilt past three liars, at 5.3M a second on 39 machines. |

Copies and questions were gone, and a server received 250 MB/s, which is the floor at that linger. **The limit was now the processors of the seventh best server.** A share cost 18 µs, or 4.2 cores, beside 1.5 for the tunnel and up to 3.6 that were stolen.
With three out, every save waits twice for the weakest of the seven. In the smaller run that one used 4.3 cores where a healthy one used 2.7, since it had missed batches before.

*Two wrong guesses.* The stolen time appears under traffic, and hardly under pure computing, so we took it for the price of waking idle cores. But keeping all cores busy at the lowest priority made the link slower: 150 MB/s in place of 215.
And `transit_wait_seconds` made us call all servers healthy, since we read it only every six seconds. The sockets' unread bytes showed the weak ones.

### The question for a fourth run

A server with a backlog now does no work for repair, counts echoes without delay, and collects half as often. Does the fleet hold if we also choose the ten best of all 52 large machines?

It does not. The 52 links carried 247 to 628 MB/s, and the chosen ten 529 to 628. The second row is the next run on the same machines, in which carriers waited only for a backlog four times as long.

| p99 in ms, at 00bc1497 | In all | Before the faults | With three out | Median |
|---|---|---|---|---|
| As it was | 1,671 | 541 | 2,425 | 342 |
| `MaxBacklog` of 65,536 | 2,376 | 885 | 922 | 403 |

Neither run refused an entry. After the first, all 139,998,388 were rebuilt past three liars, at 6.6M a second on 39 machines. The second was not rebuilt. Stolen time moved between the machines, so the pair decides nothing.

- Seconds 1 to 3 of the first run had 252 to 260 ms. Then a server's use rose from about 3.7 cores to between 4.2 and 4.7, and stayed there on fast and slow machines alike.
- Some servers had 30 MB unread with almost nothing stolen and two cores idle. On one, 39 carriers waited in `AwaitRoom`. So a serial stage, probably votes and their counting, limits a server before its cores do.
- That server also read its logs back from the disk, for half a core.
- The three that returned did not catch up while the load lasted, since they had nothing to spare.

## The questions for the last runs

None of these fits one machine.

1. Which serial stage limits a server under the whole fleet? We record the scheduler's trace this time.
2. Is anything lost when all ten servers lose power at full load, when a site is cut off, or when one server stalls?
3. What is the largest fleet that these machines hold within 250 ms with three out, and what does the doubling do at the largest that their links carry?
4. What does one machine of unaltered emitters see, with spools on its disk and no shared checks?

### Faults, at 12ec4e76

The 52 links carried 238 to 466 MB/s this time, and the chosen ten 344 to 441. Each is one run of the whole fleet. Nothing was refused, and every entry was then rebuilt past three liars.

| Fault | What happened | Rebuilt |
|---|---|---|
| All ten servers lose power 9 s into the load, and return after 112 s | They listened within 5 s. The hosts' backlog of 15M entries was saved 31 s after the servers' start. Eight were whole within 49 s, and two were not yet when the rebuild ended. | 31,997,394 |
| One server is stopped for 10 s | The p99 of a second rose from about 300 ms to 798, for three seconds. | 119,995,719, with the next row |
| A site with three servers and a third of the hosts is cut off for 12 s | The median stayed at 268 to 512 ms for seven seconds, and was then mostly 1.4 to 3.2 s for 18. The longest wait was 27 s. The last server was whole 97 s after the load's end. | |

We froze the ten processes at one instant, and then had the machines drop all that was not synced. Those machines keep direct writes, which the logs use, so this tests less than a real cut would.
The outage was meant to last ten seconds. The cut also took our own copy of the cluster file, which we had not synced, and we were slow to notice.

### The whole fleet again

| p99 in ms | In all | Before the faults | With three out | Median |
|---|---|---|---|---|
| 12ec4e76 | 2,507 | 942 | 5,964 | 440 |
| 45646a80: five [faults of memory and background work](server-on-real-machines.md) mended. Five servers had `GOMAXPROCS` of 5 or 6. | 6,619 | 967 | 18,874 | 590 |

Neither was rebuilt. A quiet server fell from about 4.4 cores to 3.3. But in each run one of the seven lost three cores to other tenants, a different one each time, and it decided the figure.

### The doubling, and unaltered emitters, at 45646a80

This is one run of 16,000 hosts and 800,000 entries a second. Three servers lied from second 10 to 35, and the load doubled from 22 to 32. All 51,997,694 entries were rebuilt past three liars.

| p99 in ms | In all | Before the faults | With three out | Median |
|---|---|---|---|---|
| 15,589 hosts with spools in memory and shared checks | 391 | 196 | 440 | 146 |
| One machine of 411 hosts with spools on its disk, each checking for itself | 434 | 202 | 502 | 147 |

So the lab's two shortcuts flatter the median by next to nothing, and the tail by about a tenth. Most seconds with three out had 181 to 209 ms. There were spikes of 325 to 403 ms two seconds after the liars began, and two and seven seconds after their return.

### After the servers' collections were hidden, at da699349

Two of those spikes were the servers' collections, and the third was the first second of repair. [Servers now](server-on-real-machines.md) collect in turns, put that off while they are needed, and leave cores to the tunnel.

| p99 in ms, one run each, not rebuilt | In all | Before the faults | With three out | After their return | Median |
|---|---|---|---|---|---|
| 24,000 hosts | 309 | 229 | 241 | 330 | 153 |
| 40,000 hosts, of the 37,949 whose results we fetched | 1,442 | 1,573 | 1,786 | | 307 |
| 24,000 hosts at 0cc916ab, on other machines, of the 22,155 fetched | 1,212 | 258 | 1,982 | | 210 |

- In the first, no second before the return had more than 248 ms.
- In the second, one load machine lost 5.7 of its eight cores to other tenants, and the generators fell up to 4 s behind. One machine has 2.5% of the hosts, so it can be the p99 by itself.
- The third was meant to judge a gentler return, and could not. That cluster had older processors without AVX-512, on which a signature's check took 67 to 82 µs in place of 44 to 72. One of the seven could not keep up.

### The last runs, at e34ad817

All five had one cluster, in this order. Before each we chose the ten servers anew, by their links and by the time that had been stolen from them. The links carried 184 to 460 MB/s. Every saved entry of each was rebuilt past three liars.

| Hosts | p99 in all, ms | Before the faults | With three out | Median | Catching up, s | Most cores stolen from a server during the faults |
|---|---|---|---|---|---|---|
| 16,000 | 202 | 178 | 196 | 127 | 55 | 2.2 |
| 40,000 | 1,475 | 455 | 1,876 | 297 | 177 | 2.5 |
| 40,000, begun late | 102,236 | | | 43,778 | | 4.4 |
| 16,000 | 324 | 196 | 311 | 142 | 55 | 2.6 |
| 16,000 | 205 | 184 | 183 | 126 | 49 | |

- The third is no timing. Our command reached the machines after the time that we had chosen for the start, so the generators were up to 93 s behind, and offered the whole load at once. Full spools refused 1,236,261 entries, and said so.
- The servers were restarted as liars for the rebuild before they had caught up, which the times for catching up include.
- We had planned three runs of the whole fleet. The cluster stood idle for about ten minutes, and too little of our allowance was left.
- Before servers agreed, bee687f had 557 ms with the whole fleet. Agreement has cost that, and tuning has not won it back. One vote for each message of a relay, in place of each batch, is the largest gain that we see, and is untried.
