# Where the time goes

**Part.** Saving.

**Subject.** Each phase of a save under the whole fleet on real machines, what the machines do meanwhile, and what stands in the way.

## The method

The load is `fleet.json` without its doubling: 40,000 whole emitters and 2M entries a second for 70 s, in three sites 30 ms apart. Servers 1, 4 and 7 acknowledge and drop from second 30 to 45, and then return.
As in [the earlier runs](real-machines-with-agreement.md), spools are in memory, and the emitters of one machine share their checks of signatures.

There are 40 relays of four cores, and 58 machines of eight. Plain TCP is sent into each of the 58 for three seconds. In each site, those with the most MB/s for the µs of a signature's check become the servers, once for each cluster.
All of the other 48 run the hosts, however slow they are. All are virtual machines with AMD EPYC processors, which they share with other tenants, and their traffic goes through software tunnels.

- **The phases** come from [a patch](where-the-time-goes.patch) that notes the time at 14 steps for one batch in 512. Every program chooses the same batches, by their names. Each round is followed back to the server whose word came seventh,
  so an entry's phases add up to its time. The patch is in the measured programs, and its p99 was within 4% of the checker's in the first run. Histograms in each program could not have said why the slowest were slowest.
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

## The questions for the last runs

1. What is the fleet's p99 on the code that we release, in three runs on one cluster?
2. If it misses, what is the largest fleet that these machines hold within 250 ms?
