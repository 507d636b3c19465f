# What an emitter costs, and what holds it up

**Part.** Saving.

**Subject.** Busy, idle and quiet emitters, and servers that come back.

**Status.** Stands.

Three shapes: one emitter that carries 2,500 hosts at 125,000 entries/s, one that carries 40,000 nearly idle ones, and one
real `emit` at 50 entries/s. *Busy* figures are single runs on a 32-core virtual machine at a load of 20 to 60. *Quiet* ones
are of 1ddbc9b and 5340263, alternately, three runs each; the second has changes to the servers too.

## Three servers come back

On real machines the p99 leapt to seconds when three servers returned, although the other seven had not been touched. We
suspected the emitter: its reading back, or its one lock. One machine showed the same leap, so we stamped each batch at
each step. The time went in the spool's sync (p99 593 ms), and the emitter's own work was as quick as before.

- *First guess, wrong:* we had just begun to drop old spool files from the page cache. Without that it was no better (p99
  1,057 ms, against 1,368 with it).
- A trace of the disk then showed who used it. In five seconds the seven good servers read 1.2 GB in 190,000 pieces, to
  answer repair. The emitter, which still had every batch, read 7 MB.
- A returning server took almost no live share for six seconds. It has to open 2,500 checkpoints first, which needs the
  disk. As it saw neither live writes nor resending, its repair ran flat out, and kept the disk from it.

Repair now steps back from the moment that an emitter offers an old checkpoint again, not only once shares are being resent.
That alone took the p99 from 1,589 to 140 ms, and the servers' CPU from 187 to 88 s (busy). Here all share one disk. On real
machines the spool is out of it, but the seven still pay for those reads.

Two more changes belong to this. A restarted server takes the checkpoint that it has stored as checked, and so verifies one
signature for each host instead of nine. And the default buffer grows with the hosts: 2,500 of them had shared 256 MiB, a few
seconds, so that an absence ended in repair and a burst in refusals.

| Quiet: 14 s, three servers killed for 5 | before | after |
|---|---|---|
| p99, ms | 819, 983, and one run with refusals | 108, 108, 111 |
| p99 while they caught up, ms | 852, 1,024, refusals | 112, 112, 116 |
| p99 of flushed entries, ms | 737, 868, refusals | 34, 37, 43 |
| caught up after, s | 11.7, 11.8, 16.2 | 9.2, 9.2, 9.2 |
| CPU of the emitter and its load generator, s | 57, 58, 68 | 56, 56, 58 |
| batches | 267,000 to 295,000 | 318,000 |
| its peak memory, MB | 541, 567, 801 | 736, 744, 745 |

Catching up still takes longer than the absence. One link resends about 20,000 batches a second, as it rests three times as
long as it works. We left that: the live path comes first.

Held to five cores, with a linger of 170 ms, a doubling and the same kill, the emitter refused nothing and had a p99 of 193 ms (busy).

## CPU: no large item

At 125,000 entries/s the process takes about four cores, before and after. It cuts more batches now, and resends what repair
used to fetch, so **the gain for each batch is only about a tenth.** The profile is flat: signing 16%, sending 19%, the load
generator with `Append` 14%, dispersal 6%, the spool 6%, receipts 6%, and waking threads about 13%.

- `ed25519.Sign` was 20%. It inverts twice where once will do, and finds its cached key by walking a list that `runtime/secret`
  makes long. `seal.Sign` gives the same bytes from `filippo.io/edwards25519`, which is the standard library's own arithmetic:
  17 µs against 28 (busy). It also leaves no copy of the key on the heap, so the collector has to run twice, not three times.
- A receipt is checked with a table of the server key's multiples: 26 µs against 78 (busy). Batch verification would have been
  the other way. We did not build it, since it accepts signatures with a part of small order that a third party rejects, and a
  liar could then have a worthless receipt counted. The table solves the very equation that the standard library does, and a
  test compares the two on such keys and signatures.
- Open offers are found by slot, not in a map (2% of the profile).
- *Failed:* 32 hosts for each worker of a tick, not 8, to wake fewer threads. It took 3.7 cores against 3.9, and the p99 was
  103 ms against 99 (busy). Not kept.

From a batch's tick to its being saved, the median was 11 ms: 1.3 until it is cut, 3.0 to sign and spool it, 0.9 to send it, and
5.8 for seven servers (the run on five cores). The rest of the p99 is the linger itself.

## Fresh pages

These virtual machines give free memory back to their host, and touching it again took 11 µs a page here and about 20 on the
real servers. A heap that follows the backlog therefore makes an emitter slower just when it is behind. So `swlab load` touches
a fixed heap before it starts, which is why its peak memory rose. The spool removes files two at a time, so that it writes into
the same pages again, and drops from the page cache those that it keeps only for an absent server. We could not show either gain
on the one-machine lab: a small test wrote as fast into a growing page cache as into a recycled one. They rest on the real servers' figure.

## 40,000 idle hosts

We had suspected the key files and their syncs. They are 6% of the CPU. With 20,000 hosts the p99 was about 100 ms in every second
but the first (432 ms), and with 40,000 that first second had 815 ms. Starting takes half a minute, since a server opens only
some 2,300 new hosts' checkpoints a second. Meanwhile the first epochs ran out, their empty turns queued behind the first
checkpoints, and the first entries queued behind those.

- Turns that had been put off were tried again every second, so they all came at once. They are now spread out. That was not enough.
- An idle host now does not turn while over 512 hosts of its emitter wait for a checkpoint. A lone host is never held back by that.

Over 15 s the p99 went from 692 to 132 ms (busy). Memory is still 2.7 GB, of which 29 kB a host is live, over a third of it the key
tree. Writing the spool's state of all hosts, about 100 MB, probably explains one later second of 185 ms; that is left.

## Everyone reconnecting

With all ten servers down for 1.3 s, the fault window's p99 went from 2,277 to 1,729 ms (busy; the servers changed too). The 0.4 s
beyond the outage is the servers' start and a checkpoint for each host.

## One emitter at 50 entries/s

The target is 1% of a core. **It is missed.** Lines of 300 bytes on standard input, the servers on the same machine, 10 s of the
threads' run time. A first round:

| | of a core |
|---|---|
| before | 3.5%, 3.6% |
| with a timer slack of 1 ms | 2.9%, 2.9% |
| and `--linger 170ms` | 1.9% |
| and `--linger 500ms` | 1.3% |

We then guessed that much came from waiting for standard input in a blocking `poll`, for which Go's monitor thread has to take the
one core away at every line. A wait through Go's own poller gave 2.82% against 2.79% (busy), and was thrown away. The guess was right
and the remedy was half: every ordinary system call wakes the monitor, the `read` after the wait too. Now neither standard input nor
the sockets tell the scheduler of calls that cannot block, and the monitor fell from 26% of the profile to 7%.

| | before | after |
|---|---|---|
| of a core, quiet | 3.74%, 3.87%, 4.04% | 2.85%, 3.01%, 3.43% |
| of a core, busy, side by side | 4.65%, 4.77% | 2.77%, 2.48% |
| context switches a second, quiet | 400 to 428 | 187 to 214 |
| memory, quiet | 29 MB | 31 to 32 MB |

The same old code had 2.9% in the first round and 3.9% in this one, so only figures of one table compare. Half the wake-ups saved only a
fifth on the quiet machine, and we do not know why that is less than on the busy one. What is left is spread over what a batch needs, all
of it with cold caches: seven checks 16%, ten writes 15%, the scheduler and its poller 16%, the spool 10%, ten reads 9%, standard input 8%,
cutting and signing 6%. We see no way to 1% with ten batches a second. Not built: sending to only seven at first, which would give up the
margin against a slow server, and sleeping through the first receipts, which would delay every save.

## A thousand whole emitters in one process

On real machines the load's own collector set the fleet's p99. A thousand emitters allocated about 400 MB a second, and a cycle of 130 ms came
every 1.2 s. `BenchmarkWholeEmitters` in `internal/lab/load` shows the same on one machine, where commits are smaller and so receipts are shorter.

Over half of the garbage came from the seven receipts. Each path was decoded into a slice that grew hash by hash, and built into a tree. For the lab it was
then encoded again, copied, decoded once more and copied into the record's form.

- A relay's receipt is for one hash, so `quorum.CheckReceipts` climbs its path and keeps it. The lab's copies go into memory that is used again.
- Ranging over a method value made every review of the routes allocate.
- The lab gave all its emitters one heap of about twice what was live. A real `emit` has at least 4 MiB to itself, and its collections hold up no other host.
  The lab now allows 2 MiB for each emitter, and does not touch it beforehand. **That is a change to the lab, and no gain for a real host.** The first touch of those pages is paid for during the run.
- Emitters that started together all wrote their state and receipts files in the same second. Each now picks its own moment.

The two commits ran alternately, three times each, on a very busy machine (a load of 50 to 150). **They have not been compared on a quiet one.** The counts
hardly depend on that, but the differences in CPU are within the noise.

| | 1d73970 | d592768 |
|---|---|---|
| 500 whole emitters: heap for each batch, kB | 41, 43, 47 | 18, 18, 19 |
| objects for each batch | 197, 200, 209 | 58, 58, 58 |
| collections in 15 s | 20, 22, 29 | 2, 2, 2 |
| CPU for each batch, µs | 1,005, 1,070, 1,115 | 977, 1,005, 1,062 |
| One `emit` at 50 entries a second, % of a core | 1.83, 1.88, 1.97 | 1.79, 1.88, 1.97 |
| its peak memory, MB | 30, 30, 30 | 29, 29, 29 |

*Tried and removed (324a361):* room from `fallocate` is marked as unwritten, so nearly every sync also writes metadata. We had a spool with small groups fill its room with zeros.
In a small C program with 500 writers, a sync then took 142 to 146 µs of CPU against 167 to 183, and its median was 0.43 to 0.57 ms against 0.71 to 0.85 (busy, ext4 without a journal).
One `emit` took 1.68 to 1.78% against 1.79 to 1.81. But each byte is written twice, and on a disk that others had saturated, 500 emitters saved fewer batches a second
in each of three pairs of runs: 2,036, 2,514 and 3,043 against 2,103, 3,473 and 3,714. That may be noise, but the gain was too small to risk it.

What is left of the heap is a batch's ten shares (5 kB), the receipts that are kept for the receipts file (4 kB), and a dozen small objects. Using the shares' memory again
was not built: two routes may still be reading them when a batch is saved, and a mistake there would send wrong bytes. The record is as large as it was, since the checker needs every hash of every path.
Half of the CPU is now the seven signature checks.

### Why one `emit` still misses 1%

Experiments on 324a361's spool that could never be released, run side by side, twice, by two relays (busy):

| | Of a core |
|---|---|
| As it is | 1.74%, 1.76% |
| No check of the receipts' signatures | 1.38%, 1.31% |
| Standard input is read only twice for each batch | 1.64%, 1.65% |
| Both | 1.27%, 1.22% |
| No forced collections | 1.73%, 1.75% |
| With no input at all (one run) | 0.09% |

So the checks cost 0.4%, and do not forbid 1% by themselves. But nothing else is large. By `perf`, going to sleep and waking take 18% of the time, the spool's write and sync 13%,
reading and tagging lines 11%, the runtime's monitor 8%, cutting and signing 7%, and sending 4%. A trace of the system calls shows no waste from hand-overs between goroutines: on the one core
that a quiet `emit` keeps, one thread goes from the timer through the sync to the socket without sleeping in between, except for the disk.

*Wrong guess:* that most could be saved by leaving lines in the pipe until their batch is due. The timer that this needs wakes the monitor too, and costs almost as much as the lines did.
It would also have dated and tagged an entry up to 80 ms late.

## Whole emitters with spools in memory

With 500 emitters, shared checks and 25,000 entries a second, 14% of the load's profile was Go's scheduler. The lab gave it 64 places so that syncs would not hold each other up, but in memory nothing waits.
A run with shared checks now gets about three times as many as it keeps busy, and touches its heap beforehand. Both are changes to the lab, and no gain for a real host.

| µs for each batch, on a busy machine | |
|---|---|
| Before | 460, 354, 409, 423 |
| Four threads | 321, 292 |
| Seven threads, and the heap is touched | 293, 294 |

What is left is flat: system calls 14%, checking signatures 10%, signing 9%, sealing 7%, and the growth of a new stack for each cut 4%.

A fleet's first batches were also twice the usual size, since each carried the receipts of its host's first checkpoint. A host with relays now seals those at once. That was not timed by itself.
