# What a server's write path costs, warm and cold

**Part.** Saving.

**Subject.** A cold server's first checkpoints, words, the bytes of an offer, and why the servers' CPU on peak misses its target.

**Status.** Stands.

Profiles here are of single runs on one machine of 32 cores that others were using, at load averages of 25 to 100. They say where the time goes,
and overstate how much there is.

## A cold server

After all servers had [restarted under 40,000 emitters](fleet-by-relays.md#everything-restarts), saves waited for half a minute. `test/oneserver` now ends in the
same way: it kills its server, and 40 relays then offer each host's checkpoint again, with a backlog behind it.

Its first profile showed that a stream's first checkpoint went through the catalogue and the indexes six times. It did so to find a verified checkpoint, the stream's enrollment, the epoch's
outline, the epoch before, that one's outline, and the epoch's size. A busy server begins a log about every second, so an epoch has dozens of indexes, and five of those passes read them all.

| Option | |
|---|---|
| Save each stream's open epoch in the catalogue | No read at all. But it is a new format, and a second thing that can disagree with the files. |
| Take the open epoch from the holdings, which are in memory anyway | They have its span, but not its size or its date. Without the size, a thief could swell an epoch at each restart. |
| Read all streams ahead at the start | The same work, in the same second in which the hosts come. |
| **One pass for the open epoch, and the holdings for the one before** | Chosen. A search for rivals needs only spans, so the questions of nine peers (R16) read nothing either. |

Only the last was built. The store's test against a model compares both short ways with the long one. Whatever is unusual, such as a hole in the epoch before or a
rival, takes the long way.

The profile had two more things in it.

- **The count of overdue lives read every stream at the start,** just when the hosts came. It now waits 5 ms for each stream, which is 200 s for the fleet.
- **Backlogs were refused.** Every checkpoint went to its stream's queue at once, and the checkpoints alone took all the room that a connection's queues share. So whatever had
  piled up behind them was refused unread, to be sent again. More room would have meant copying a gigabyte into fresh pages. A connection now waits while eight
  newcomers are being opened, and the backlog stays in the socket.

These are all the runs that finished, with 40,000 hosts and 308,000 shares a second. The server's time includes all that it did meanwhile, such as rewriting the logs that it had found.

| | Shares behind each checkpoint | Until all were answered, s | Server's time for each host, µs | Put off | Before the kill: µs a share, and p99 in ms |
|---|---|---|---|---|---|
| Before | 1 | 7.5 | 1,032 | 27 | 11.1, 16 |
| With one pass | 1 | 8.2 | 609 | 33 | 9.8, 36 |
| With all three changes | 20 | 9.6, 10.0 | 654, 628 | 0, 0 | 9.5, **219**; 8.8, 17 |

**The wall times show no gain, and say little.** The server got only three or four of its eight cores on that machine, and the disk was under half busy. One more run ended in a panic of the benchmark, whose
message we did not keep. What is left of the first look is roughly 350 µs: a third each for the catalogue and the indexes, a fifth for the key share, and the read of the checkpoint itself.

`many-hosts.json` with all ten servers killed cannot show this on one machine. With 20,000 hosts the servers were back at work 2 s after their start, and the one load process then fell seconds behind by itself.

## Words

A fleet asks each server for up to 8,000 words a second (R31). Each had a goroutine, whose stack had to grow twice, and a packet of its own. The connection's goroutine now answers if the
epoch is in memory, and the word goes out with the next receipts, or after 15 ms. That left the signature, which was 7% of a server's time under the fleet, and 6% on `peak.json` without faults.

| Option | |
|---|---|
| A tag under a key of the epoch | It costs next to nothing, but the host would have to keep that key after the epoch has ended. |
| Pass on the last three receipts, so that few hosts have to ask | Each host would check ten signatures for each batch, and not seven. |
| Make words leaves of the commits' trees | No further signature. But a word would then look like a receipt, and would cause a commit on an idle server. |
| **A tree of words, with one signature** | Chosen, and the only one that was built (5f12f66). It is signed when it has 64, or after 50 ms. |

A word is now up to 195 bytes longer, on its way out of the server, and comes up to 50 ms later. No save waits for one.

## The bytes of an offer

The fleet is limited by the link into each server. Besides its share, an offer has a signature of 64 bytes, a ticket of 16, about 12 for its slot and its header, and a path.
That was 128 bytes for eight servers and 64 for two, which gains nothing, since seven are needed.

**The tree over the ten shares is now as flat as it can be, and the servers take turns at its four long paths** (05f4fee). The batch's size says whose turn it is. In a model of `fleet.json`'s batches,
each server's paths have 106 to 111 bytes on average. That is 19 fewer of about 790, or 2.4% of the link, for those eight servers. The other two get 45 more. It has not been measured on real machines.

No binary tree has shorter paths. What else there is would give something up, and was not built:

| | Bytes saved | What it gives up |
|---|---|---|
| A piece of the signature for each server | 48 | One server could not show a signed header (R9). See [share-overhead.md](share-overhead.md). |
| Hashes of 24 bytes in the tree | 27 | A collision would take 2⁹⁶ hashes and not 2¹²⁸. |
| Padding to 64 bytes and not 256 | 19 to 22, in that model | Whoever sees a share learns an entry's length four times as exactly. |
| A ticket of 8 bytes | 8 | A guess would pass once in 2⁶⁴. |

## Peak: the target is missed

The servers should take at most 12 s of processor time for a million entries of `workloads/peak.json`.

**They take 28 s, which is more than before the wire changed.** These are three runs of each commit in turn, on a quiet machine with 32 cores. None had a violation.

| | a815284 | 1d4fe5e |
|---|---|---|
| The servers' CPU, s for a million entries | 26.5, 23.0, 23.8 | **28.1, 27.1, 28.4** |
| p99 to saved (ms) | 112, 99, 99 | **143, 132, 145** |
| p99 before the fault (ms) | 98, 98, 98 | 99, 98, 98 |
| p99 while three servers catch up (ms) | 179, 112, 110 | **227, 199, 211** |
| Their catching up (s) | 8.8, 7.7, 7.8 | 6.0, 6.0, 6.3 |
| p99 of flushed entries (ms) | 49, 28, 27 | **88, 83, 99** |
| Stored bytes a byte | 3.55, 3.56, 3.56 | 3.56, 3.56, 3.56 |
| The emitters' CPU (s) | 236, 223, 229 | **278, 270, 285** |
| Largest server (MB) | 1,006, 717, 667 | 1,109, 1,103, 1,181 |

The p99 is the same before the fault and while the three are away, so its rise comes with their return, which is now quicker. All that was done between the two commits is in
this comparison, and we have not found out which change costs what.
On the busy machine, the changes on this page and a few others took the figure from 30 and 31 s to 28, which is within the noise.

The profile is flat. These are the shares of all ten servers' time in one run after the changes above.

| | |
|---|---|
| Repairing the three servers that were away, and serving that repair | 25% |
| Commits: 140 a second on each server, most of them for a flushed entry | 12% |
| Hashing shares, their paths, headers and tickets (R8) | 9% |
| The ledger, and copying into the log's buffer | 8% |
| Reading and decrypting offers | 6% |
| Rewriting logs | 6% |
| Listing and comparing stretches (R24) | 6% |
| Go's scheduler | 6% |
| First touches of the heap's pages | 5% |
| Checkpoints | 5% |
| Signing words | 3% |

A server there uses a quarter of a core, and is switched in 2,700 times a second. By `perf`, the kernel has over two fifths of its time. Twelve seconds for a million entries would be 7 µs for each
share, with everything included, and hashing alone takes 1.4. We see no one change that gets there. These looked as if they would go furthest. The first has been built since, and the next section has what else was tried.

1. **Let the hosts win the race against repair.** They still had all 2.3 million entries that a server had missed, but ask what it holds only every five seconds. Repair had
   rebuilt over 2 million by then, at several times the cost of [resending](resend-or-repair.md).
2. **Fewer commits and fewer reads.** Both cost time to saved, which matters more.
3. **SHA-256 in sixteen lanes of AVX-512.** That would be cryptography of our own in assembly, for at most a twentieth.

*A wrong guess:* we expected a relay's fixed 100 ms a second to run out under hedging, which would make its whole connection wait. With 500 hosts on each of two relays, on a machine so
busy that hosts hedged all the time, a relay was charged 10 to 22 ms a second.

## The steady path: twelve seconds are out of reach

We had put a quarter of the time down to repair. But `peak.json` **without its fault and its doubling costs as much for each entry.** The doubling's fuller batches, and three servers that are dead, seem to make up for the repair.
This is `perf` over all ten servers at 97163d0, for 15 s of that load, which took 22 s a million. It watched the whole machine. Attached to the servers alone, it makes every switch of
threads dearer, and overstates the kernel.

| | % | |
|---|---|---|
| Hashing (R8): 26 blocks for a usual share | 17 | The rules need it. |
| Commits: the write and the sync, the signature, and the answers | 13 | 140 a second, for 100 flushes |
| Go's scheduler and its monitor | 12 | |
| The ledger, and copying into the log's buffer | 10 | |
| Rewriting, indexing and scrubbing | 9 | |
| Reading and decrypting | 8 | |
| Listing and comparing stretches (R24) | 8 | A fixed 2% of a core, up to 15,000 streams |
| Words | 7 | [Most of it is gone.](#words) |
| Checkpoints: two signatures and a key share each | 5 | The rules need it. |
| First touches of the heap's pages | 4 | Only until the heap has its size |

A million entries are 1.9 million shares. `test/oneserver` keeps a server so busy that wake-ups and commits hardly count, and a share there still takes 8.7 µs on one machine and 11.6 on another.
**At that price a million entries take 16 to 22 s.** Twelve would take fewer shares, and so a longer linger. One run with 250 ms had two fifths of the usual shares and took 16.7 s, on an overloaded machine.

### Fewer wake-ups

Each of these ran on two servers of one cluster, so that all met the same noise. It is one run of 24 s on a busy machine, with a throw-away build that had the tree of words.

| | s a million, if all ten were so | Switches a second |
|---|---|---|
| As it is: one core while it is quiet, and all as soon as a goroutine has to wait | 24.4, 24.3 | 2,320 |
| Always two cores | 24.9, 24.7 | 2,530 |
| Always one core | 22.8, 23.1 | 1,980 |
| One core, and one system call that both writes and syncs (servers 8 and 9, whose paths were shorter) | 22.7, 22.5 | 1,990 |
| The same, hidden from Go's scheduler, which is about the most that `io_uring` could save | 22.4, 22.4 | 1,900 |

None was kept. With one core a receipt waits behind every list and every rewrite, and a busy server needs its cores anyway. The rest is worth 2%. The logs and the segments already go past the page cache, and their buffers are used again.

### What was kept

These are three runs of each commit in turn, on a quiet machine with 32 cores. The later one has the tree of words and the flatter tree of shares. Its first run waited 38 s for the machine's host, and no other more than 9.

| | e8828c8 | 05f4fee |
|---|---|---|
| 25 s of `peak.json` without fault or doubling: the servers' CPU, s a million | 30.5, 31.2, 32.3 | 30.4, 28.0, 28.0 |
| p99, ms | 98, 100, 100 | 104, 100, 100 |
| p99 with a flush | 21, 22, 22 | **35, 25, 24** |
| `test/oneserver`, at 308,000 shares a second: µs a share | 12.1, 11.6, 11.0 | 11.9, 11.7, 10.4 |
| p99, ms | 10.3, 10.6, 9.8 | 11.3, 11.0, 10.3 |

That is a tenth less on the first, and nothing beyond the noise on the second. We put the flushes' rise down to [a mistake in the spool](spools-on-one-disk.md#what-was-ours), which cbcd7e9 mends. Two runs
side by side after that, on an overloaded machine, had 4% and 7% less CPU than e8828c8, and flushes that were 3% and 1% slower.

All of `peak.json` [took 25.9 to 27.6 s](earlier-figures.md#peak-on-one-machine) at cbcd7e9, which also has the hosts fill a returning server. Its flushes had a p99 of 28 to 29 ms, as at a815284.
