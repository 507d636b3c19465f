# A relay that works by the beat

**Part.** Saving.

**Subject.** Why batches waited in a relay that had processors to spare, and what became of its garbage and its cost.

**Status.** Stands.

## The problem, and how we knew

[On real machines](where-the-time-goes.md) a relay collected garbage every 3.5 s for 70 ms, which met 3% of the batches. A batch [cost it 104 to 123 µs](relay-cost.md), against a target of 60.
And with 10,000 hosts, whose servers were more than half idle, the way back from a server to the relay had a p90 of 29 to 148 ms, where its limit is 15. We found three causes.

1. **An honest server's reader slept.** Each round paid for two checks of signatures, and any further check was followed by a rest of 1 ms. That made 333 paid checks a second at most,
   and servers sent 260 to 320 acknowledgments, since they sign for parcels and for checkpoints apart. A relay that missed a few beats thus began to rest. Its pings then came late, the horizon held rounds back, and those paid for still fewer.
   We have this from the code and those counts. The rig had no checkpoints, and never showed it.
2. **With three servers out, a batch left 35 kB of garbage,** and 10 with all ten. 24 kB were the paths from which the backlog made its vouchers. The rig had never left a server out.
3. **Ten writers each fetched every batch, request and track from another core's cache.** They woke at the same moment, and queued for one lock.

## The design

- **One goroutine composes the rounds of all ten servers,** in one event for each beat. A connection's own goroutine only encrypts and writes, and gets no further round until it has.
  The lines, tracks and windows are as they were, so every rule of fairness and overload is too.
- **A batch's memory is used again.** The composer alone reads batches. So whatever had ended before its event is free, and nothing has to be counted. To forget a loan is safe, and only makes garbage.
- **The receipts of all servers for a parcel share one tree,** which is found by comparing the names. A backlog chooses its four commits once for a parcel, and looks up only the hashes that a proof needs.
- **Unpaid checks have a rate,** of 1,000 a second, in place of a rest after each. That is about what the rests let a liar have.
- **A reader leaves the writes to the hosts to other goroutines.** With three out, one reader completes every save.
- Small codewords do without GFNI, for which the library allocates 896 bytes a call. A relay hashes in the servers' assembly.

## The numbers

These are 1,000 hosts on a relay of four cores, which is 10,400 batches a second. Four builds ran side by side, on a machine that ran nothing else. Each cell has three runs.

    go test ./test/onerelay -run none -bench Relay -benchtime 1x -for 12s -cores 0-3 [-three-out]

The rig now also offers 100 checkpoints a second, which adds a third to the signatures. So compare only within a table. The rows under each signature's check ran at the same moments.

| | µs a batch | Garbage, bytes a batch | p99, ms |
|---|---|---|---|
| *A signature's check, µs* | *86, 84, 83* | | |
| Before | 150, 138, 137 | 10,000 | 81.6, 79.4, 79.2 |
| **Now** | **126, 114, 115** | **1,700** | 82.0, 80.4, 79.2 |
| Now, without the assembly | 129, 117, 117 | 1,700 | 81.4, 79.6, 79.7 |
| Now, with [the tables](relay-cost.patch) | 116, 108, 103 | 1,700 | 80.4, 79.1, 78.5 |
| *A signature's check, µs* | *63, 85, 68* | | |
| Three out: before | 115, 145, 117 | 35,100 | 82.9, 84.4, 83.6 |
| **Three out: now** | **99, 117, 95** | **2,400** | 80.8, 82.0, 80.8 |
| Now, without using batches again | 93, 119, 97 | 7,700 | 78.8, 79.8, 78.2 |
| Now, on two cores | 77, 92, 75 | 1,700 | 85.7, 86.7, 102.1 |

**So a batch costs 17% less, and the aim of 60 µs is missed.** The assembly gains 2.5%. Using batches again gains nothing that we can measure in time, and is kept for the collections that it spares.
The other changes were not timed apart. By the profiles, choosing and encoding rounds fell from 10% of a relay to 8%, acknowledgments without their signatures from 6% to 4%, and allocation from 5% to 2%.

The rig's own p99 does not show a collection, since its cores are never taken away. On real machines, with all but the change to vouchers, a relay collected 4 times in a run of 70 s, where the run before had 10. Both were overloaded, so their heaps grew throughout.
In the later one the way back to the relay had a median, p90 and p99 of 19, 31 and 103 ms before the faults, where an earlier cluster had 23, 60 and 238. Clusters differ, so that is no comparison of commits.

## Fresh pages, and the last collections

With all of that, a relay of the whole fleet collected three times in a run, for about 120 ms each. Two of those came while its heap was still growing. We also sorted each relay's seconds by what was stolen from it:

| Cores stolen | Under 0.15 | 0.3 | 0.6 | 1 | 1.5 | More |
|---|---|---|---|---|---|---|
| Back to the relay before the faults, ms: median, p99 | 16, 28 | 17, 56 | 17, 82 | 19, 102 | 22, 157 | 39, 259 |

**So what is left of that tail is mostly the machine's.** But one of the worst relays spent 0.45 to 0.55 cores in the kernel while its heap grew by 20 MB a second, and 0.33 once it had stopped.
A relay's heap now has huge pages, prepared ahead as a server's are. With 400 hosts that cut its page faults from 25,800 to 4,300, for 25 MB more.

Its collector's setting went from 400 to 2,000. By arithmetic it then collects every two minutes, at about 2 GB. [That had lost before](where-the-time-goes.md), when a relay made over ten times the garbage, in pages that nobody had prepared.

Neither change was timed on a quiet machine.

## A starved relay

We gave a relay 800 hosts, and one core that it shared with a busy loop. These are two alternating runs, on a busy machine.

| | p50, ms | p99, ms | µs a batch |
|---|---|---|---|
| Before the rework | 591, 1,366 | 1,293, 1,899 | 59, 59 |
| Now | 108, 171 | 259, 306 | 59, 61 |

On one thread that never sleeps, the old relay was as cheap, since it fell behind and then read several batches at once. So much of what a batch costs on four idle cores is waking up.

## Fewer wake-ups

Two cores were a fifth cheaper than four. Each host's message wakes a thread, which wakes another to look for more, and both begin with cold caches. So we built two ways to wake less, and ran them on four cores.
A signature's check took 66 to 87 µs.

| | µs a batch | Sleeps a batch | p50, ms | p99, ms |
|---|---|---|---|---|
| Before the rework | 115, 124, 127 | 0.66 | 74.0 | 79.0, 78.7, 80.3 |
| **As it is** | 104, 103, 104; and 102, 108 beside the row above | 0.55 | 73.5 | **78.0, 79.1, 78.5** |
| `GOMAXPROCS=2` | 82, 87, 88 | 0.19 | 74.0 | 81.1, 81.1, 82.3 |
| [Threads that follow the load](relay-on-fewer-threads.patch), as a server's do | 89, 89, 86 | 0.22 | 74.0 | 82.6, 81.9, 82.7 |
| [Hosts read once in a beat](hosts-read-in-rounds.patch), by an epoll of its own | 88, 91, 93 | 0.30 | 75.3 | 81.2, 82.1, 82.8 |
| That, with the tables | 86, 86, 87 | 0.30 | 75.6 | 83.2, 82.6, 82.9 |
| That, with two threads and no tables | 80, 84, 82 | 0.14 | 76.2 | 86.7, 89.6, 88.1 |

One more run of the second row is missing, as its relay did not start. We suppose that two of the rigs had chosen one port.

**Each gains about 15%, and adds 3 to 4 ms to the p99. We kept neither.** The fleet misses its p99, and its relays have one or two cores idle. None reaches 60 µs on this machine.
On real machines, the relays with two threads used 7% less, and their way back had a p99 of 111 ms against 70.
An operator who is short of processors, and not of milliseconds, can set `GOMAXPROCS=2`.

## What failed, and our wrong guesses

- **We expected the bookkeeping for ten servers to be most of the cost,** and planned a queue of parcels in place of the lines. The profile gave it about 16 µs of 91. System calls, TLS and the scheduler have half, and go by the host's message.
- **We first took the writes to the hosts for what made a reader late.** On real machines they were only 0.16 of a core. They are moved all the same, but the rests fit the figures better.
- **Our first cure had the reader wait for its helpers.** It would then have waited for whichever core was stolen.
- **A host's message still costs two reads.** Go forgets that a socket was readable whenever a read begins, so it has to try first. A session could run inside one such read, but closing the socket would then wait for the session, which may be the one that closes it.
- A count of readers in each batch would have been simpler to explain, and costs twenty atomic writes to a line that ten cores share.

## A quiet host

In a load machine's profile, the way out and back is 37% of the time, and flat: the write 6%, the read 5%, the shared checks of signatures 7%, the seven paths 2.5%, the surveys' words 4%, the outbox 8% and the lab's own record 3%.
Looking up an answer's request no longer reviews all routes, which was 1.4%. We left the rest.

A host of its own spends a quarter of its time on the seven signatures. Checking them as one batch would halve that, but can accept a signature that the standard library refuses, so a liar could give receipts that no reader believes.
The tables would gain a tenth, and "saved" would then rest on our own arithmetic.
