# What a server's write path costs, warm and cold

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
epoch is in memory, and the word goes out with the next receipts, or after 15 ms. What is left is the signature, which is 7% of a server's time under the fleet. A tag
under a key of the epoch would cost next to nothing, but the host would have to keep that key after the epoch has ended. That was not built.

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
share, with everything included, and hashing alone takes 1.4. We see no one change that gets there. These would go furthest, and none has been tried:

1. **Let the hosts win the race against repair.** They still had all 2.3 million entries that a server had missed, but ask what it holds only every five seconds. Repair had
   rebuilt over 2 million by then, at several times the cost of [resending](resend-or-repair.md).
2. **Fewer commits and fewer reads.** Both cost time to saved, which matters more.
3. **SHA-256 in sixteen lanes of AVX-512.** That would be cryptography of our own in assembly, for at most a twentieth.

*A wrong guess:* we expected a relay's fixed 100 ms a second to run out under hedging, which would make its whole connection wait. With 500 hosts on each of two relays, on a machine so
busy that hosts hedged all the time, a relay was charged 10 to 22 ms a second.
