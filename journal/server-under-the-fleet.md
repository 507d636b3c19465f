# One server under the fleet, with agreement

**Part.** Saving.

**Subject.** A server's processor time, its serial parts, its heap and its beat.

**Status.** Stands.

## The problem

With agreement, a share cost 14 µs where a spike had taken 10 to 12. On virtual machines with eight slow cores it cost 28, and a server fell behind at half the fleet's rate while cores were idle.
At small loads, ten servers took [1.6 to 2.4 times the processor time](figures-with-agreement.md) that they had before agreement.

There were three machines. The **busy** one had a load of 50 to 180 on 32 cores, and took 58 µs to check a signature. It gives profiles, and its waits mean nothing. The **quiet** one took 74 µs, and the **virtual** ones 80 to 110.

## The floor

A usual share has 420 bytes, and takes 28 blocks of SHA-256: 7 for itself, 7 for its path, 3 for its fingerprint, 2 for its name, 7 for its ticket and the ratchet, and 2 in the tree of receipts.
These are µs a share on the quiet machine, at 418,000 shares a second. They are parts of one profile, and so have the cost of two busy threads on each core.

| | µs |
|---|---|
| Hashing | 2.4 |
| Reading and decrypting | 0.5 |
| Checkpoints: two signatures and a key share, for each host and minute | 0.4 |
| Writing the log and the segment to memory | 0.9 |
| **What the rules and the formats need** | **4.2** |

The rest is bookkeeping, and nearly all of that is waiting for memory. A stream's state has left the caches at each of a batch's three visits.

Distance alone is 45 ms for a relay in the server's own site: the offer to another site, the echoes between the two others, and the word that it is stored. For other relays it is 30 ms from the offer's arrival.
The first beat adds up to 5 ms, the second rounds 16 ms up to 20, and each of two syncs takes 1. So the rig's scripted peers allow no p99 under about 56 ms.

## What each change gained

These are parts of single profiles on the busy machine, at 209,000 shares a second, in µs a share.

| Change | Part | Before | After |
|---|---|---|---|
| Waiting offers lie side by side in boxes, and a ballot says where its memory is (3e92488d) | Storing and securing | 2.26 | 1.35 |
| Connections enter offers through eight lanes, in the same commit | Entering | 1.64 | 1.24 |
| The host's name and the tab are loaded ahead, and the disk's room is looked up once for a burst (bc1b3343) | Entering | 1.24 | 0.95 |
| Ticket ratchets step side by side (c9636d98) | Ratchets | 0.32 | 0.18 |
| All streams are looked at every fourth second, and not every second (bc1b3343) | Housekeeping | 0.18 | under 0.07 |

One wait was the compiler's: to take the address of a slot in a page of fingerprints, Go reads the page's first byte, to check for nil. That cost 0.36 µs, until the page became a slice.

Runs of echoes (R46) came at the same time, and took the counting and the echoing from 2.6 µs to 1.7.

## Three serial parts

The mean hid them. Each stopped a server that had cores to spare, and only the virtual machines showed them.

- **One goroutine stored all that was agreed.** At 4.6 µs there, it was busy all the time at 208,000 shares a second. From 2,048 decisions on, up to four now share them by lane (bc1b3343). The server then kept up with 281,000.
- **Every relay's connection took the count's lock,** to pass on its names. In the first run of the whole fleet, all 36 stood in its queue in each of three dumps. Once a waiter has waited for a millisecond, Go hands a
  lock on directly, within one core. Connections now only leave their names for whoever counts next, and questions have a lock of their own (ce3ba0ff).
- **Nine listeners passed that lock around, frame by frame.** The count took 0.65 of a core. In the second run of the fleet, on machines that lost two cores to their host, echoes went unread while offers were still taken, and 300,000 votes piled up.
  One goroutine now counts all frames that have queued, and carriers wait while it is behind with four peers or more (e7369138).
  At first a peer could queue sixteen frames, and ordinary ones weighed too little to hold any carrier up. A weak server then seemed to count late while it read on. The bound is now in bytes, and each frame has a least weight.
  That made one beat weigh 9,000 of the 16,384 at which carriers waited. In the fourth run, slow servers stood there with nearly two cores idle. The bound is now 65,536, and still 16,384 for votes that are not synced. One retry with 65,536 for both showed no clear gain: the p99 went from 2,425 ms to 922 with three out, but from 1,671 to 2,376 in all.

The rig had shown neither lock. Its peers are never late, and so cause no questions, and it ran with three of them silent.

That second run also showed a share's cost rising with the backlog, from 11 µs to over 25. For each batch after one that a relay had skipped, a server copied the epoch's outline, which took 7% of one server's time.
The boxes ran out, and offers were then allocated under a lane's lock. Both are mended in the same commit. None of those changes was timed by itself.

With two cores for 209,000 shares a second, which fills them, and a stall of 500 ms, the server fell 2.9 s behind and caught up again. It refused nothing, and a share cost 9.2 µs.

## The heap

In a virtual machine the first touch of a page took 10 µs. The heap grew by 3 GB in the first seconds of a load, largely by rings and buffers that double under a lock.
A collection marks 1.7 million objects, in 0.5 to 0.8 s of processor time. No kind of object is over a seventh of them.

| Option | |
|---|---|
| Use ballots again, which are over half of the garbage | Not built. Seven parts hold pointers to them, and one stale pointer would count echoes for the wrong record. |
| Fewer pointers for each stream | Not built. It would take a dozen changes to halve the marking. |
| **A floor of 160 KiB for each host, touched as soon as the hosts have connected** | Chosen (0212120a). With a margin it takes 7.4 GB for the fleet, where the heap had reached 4.3. |
| **Collections at multiples of 15, 30 or 60 s** | Chosen. With three servers out, a collection at any of seven delays every save. Now all collect at once. |

On a virtual machine, a collection then took 150 to 220 ms, and came every 15 s. Under the whole fleet, the servers that kept up collected in the same seconds. The garbage was 200 MB a second.

*Wrong guess:* that this was rare enough. With 24,000 hosts, one common collection took the fleet's median from 170 ms to 330 for a second. On a machine that lost over a core to its host, a collection halved what the server stored
for up to two seconds, and they came every five to ten. The floor is now 256 KiB for each host, and 11 GB for the fleet with the margin (49ec284e). It takes such a machine half a minute to touch that.

That broke `many-hosts.json`, whose ten servers share a machine of 125 GB: two died, evidently for lack of memory. A server now takes a floor only while others use under a sixth of the memory, and gives its pages back once they use more.
A floor of half of what is free would not have helped, since each of ten would then end with an eleventh.

A collection fills the processors, which used to lengthen the linger just when saves were slow already. That measure now looks back for a second. It also counts what else runs on the machine, since the network and the host took 3.5 of eight cores.

## The beat

On `peak.json` a server takes 19,000 shares a second, and most of its time goes by the group. Packets between servers took 22%, Go's scheduler 15%, the two syncs 7%, and the comparing of lists 6%. It slept 6,500 times a second.

Votes and commits now go by one beat of the wall clock (577e0cea), and a beat's echoes and stored records share a packet (43d2e794).
*Wrong guess:* that signatures should keep to the beat too. Most of a beat's records are secured just after its start, and so waited 4 ms more. They are signed at once again (7eeb9eb9).

These are seconds of processor time for 15 s of that load. Each pair is of two servers of one cluster, on the busy machine.

| Cores that Go may use | s |
|---|---|
| 25 | 12.7, 12.7 |
| 3 | 11.5, 11.4 |
| 2 | 11.9, 11.7 |
| 1 | 9.4, 9.1 |

A server that uses under 1.5 cores now keeps to three (bf9b4bcc). It goes on to one only below 0.4, as before, since receipts would wait behind every list.

Beats of 10 ms for all groups of under 256 records would save more. They were not built, since the scale model's groups are that small and stand for the fleet's. They are taken only while the machine is over 85% busy (a00eec70).
Those two changes together saved 14% in one cluster on the busy machine.

## The result

These are three runs of each commit in turn, on the quiet machine. Everything between the two is in the comparison, also the runs of echoes and the work on the store. The first pair waited 103 s and 34 s for the machine's host, and no other run over 4.

    go test ./test/oneserver -bench Fleet -benchtime 1x -linger 64ms -tick 6ms -silent 3 -for 12s -ahead 8s -cores 0-7 -own-cores 16-31

That is 417,000 shares a second, with the store in memory. The older rig has no `-ahead`, and its peers keep beats of 4 ms that are not in step. Nothing was refused in any run.

| | Target | 73d2b7d9 | 7b6c912c |
|---|---|---|---|
| µs a share | 7 | 21.1, 15.1, 14.0 | **14.4, 12.6, 12.0** |
| p50 to a receipt, ms | | 4,466, 1,657, 358 | 100, 44, 44 |
| p99, ms | 60 | 7,609, 3,890, 1,680 | **610, 96, 76** |
| Recovery from `-stall 500ms`, s | 2 | none within 3.5 | 0.58, 0.59, 0.67 |
| Memory, GiB | | 4.7, 3.4, 3.3 | 12.3, 12.2, 12.2 |
| 12 s of `peak.json` without its burst and its fault: the servers' CPU, s | | 135, 114, 111 | 92, 86, 84 |
| Its p99, ms | | 140, 87, 89 | 95, 88, 88 |
| Its largest server, MB | | 359, 326, 339 | **418, 439, 416** |

**The cost and the p99 miss their targets.** In a usual quarter of a second the worst wait is 62 to 69 ms. A collection made one of 283.

## What is left

- **Under the whole fleet, a share costs a virtual machine 18 µs.** That is 4.2 cores at 232,000 a second, beside 1.5 for the network, and leaves no room for what the host takes. The profile is flat. In cores: the ledger 1.0,
  counting and echoing 0.7, hashing 0.65, the store 0.45, reading 0.4 and checkpoints 0.4. The first two go by the batch. Only agreeing on a relay's whole message, with one ballot and one tally, could take most of that away.
- **A server that relays have skipped stays dearer,** by about 60%, until its holes are repaired.
- **A start after a time far behind is slow.** Each epoch that has holes and a filed vote is read from the indexes. For 20,000 such streams that took 7 s of processor time, and 3 to 4.7 s on the clock. Reading 96 at once, and not 16, gained nothing.
- **Rewriting does not give way to offers.** A version that rested while more goroutines waited than there are cores could not be told from noise on the busy machine, and was dropped. It can only put a tenth of the work off, and for two seconds.
