# A simulator that replays any fault

**Part.** Doubting.

**Subject.** Real programs in one bubble, repeating bit for bit.

**Status.** Stands.

[docs/simulator.md](../docs/simulator.md) says how to use it. All times here were measured on a 32-core machine with a
load of 70 to 120 from other work, so they are upper bounds.

## The problem

Most of our real bugs were in the bookkeeping of "saved", "ready" and "rival", and needed two or three faults at once. The
soak finds such bugs with real processes, but a run takes minutes, and a failure does not come back when it is asked to.

## What to simulate

| Option | |
|---|---|
| A model of the protocol | It checks the design. Our bugs were in the code. Not tried. |
| Rewrite every part as a state machine, under a scheduler of our own | Exact by construction, but it is a rewrite of the product, and leaves out TLS and Pebble. Not tried. |
| **The real programs in a `synctest` bubble** | Chosen. The product needed one interface, `machine.Machine`, and a clock for each server. |

A bubble's clock does not move while a goroutine waits for a `sync.Mutex`. The log's writer, a stream in the ledger, the
catalogue and a few others hold a lock across a sync or a commit. Changing the runtime to allow that is three lines, but the
tests must also run on stock Go, and a build that allows it [hides their hangs](early-bugs.md#a-second-close-stopped-the-simulators-clock). So those locks became a `gate.Lock`, which waits on a condition variable. That names the
waiting and does not remove it: a stream's lock is still held while a refusal waits for the commit of what it has to show.

## How the checker knows what is synced

| Option | |
|---|---|
| Ask the server | It would believe just the memory that has been wrong before. |
| Open a store on a crash image of each disk, at each save | The truest, but ten openings of Pebble for each of some hundred saves. Reasoned to be several times the cost of all else. |
| **Search the synced bytes for the share** | Chosen: 4% of a schedule's time. It knows no format, and works for logs and segments alike. |

Bytes can be on a disk and not be found. So at the end every server is also asked for everything.

The shares come from the host's spool, which is opened on a crash image after each sync. That checks R6 for nothing: a
receipt for something that the checker has never seen means that it was sent before it was synced.

## Repeating bit for bit

The changes to the runtime are, each with its reason, in `internal/lab/sim/overlay/runtime.go`. Two were not obvious.

- **Maps with pointers for keys** are ordered by address. Sorting each such loop in the product would need care for ever, and
  would not reach `context` or Pebble. The overlay gives all such keys one hash.
- **One seed in twenty had two traces**, about 70% and 30% of the time, with the same story. The difference went away whenever
  we logged enough to find it. Our guess was the run queue: it sheds goroutines when it is full at 256, and the runtime's
  scavenger takes a place in it by the real clock. With a longer queue, 36 runs of that seed of 36 agreed. The cause was not
  shown more directly than that.

Each schedule has a process of its own. That costs a start, and in return no pool or cache carries over, and a panic
has a seed. The collector is off, and runs only when the bubble is at rest.

## What it costs

A schedule takes about 3 s of one core on that machine. We had hoped for half a second. The profile is flat: TLS handshakes
are 28% (without ML-KEM, which the simulator turns off), the liars' forging 17%, and allocation 11%. Liars that send junk
without end are held to 16 KiB a second on each connection. Under the race detector a schedule takes about half a minute, so
the tests then play 10 and not 200.

## Can it fail?

Thirty bugs are planted. At first 29 were caught, all within 44 schedules and 16 of them within 3. The one that was
missed, in 120, was an emitter without backpressure: no host wrote enough to fill even a small buffer. That is why there is
a fault `flood`, with which all thirty are caught. The hardest to catch are those that need a thief and a lost disk together, such as the skipped peer check.

## Where it was wrong itself

A run of 9,600 schedules showed three mistakes of the simulator's own.

- The overlay let a map's table grow to 32,768 slots, and the runtime counts its room in 16 bits. A liar's endless list
  then ended in a panic, in 21 schedules. The limit is 8,192.
- A liar that extends an epoch with two checkpoints stepped one's ratchet towards an entry of the other, for ever.
- The checker held that a host and its clone can never both stop cleanly. They can, if the host writes no entry after it
  was copied: nothing is then a rival, and the rebuild reports the broken link. It now demands that they wrote no rivals.

## Two large runs

| Commit | Schedules | Failed | |
|---|---|---|---|
| ec1eedd | 9,600 (seeds 10001 to 19600) | 34 | 24 were faults of the simulator or the lab. Ten had a thief and an expiry, and led to [floors.md](floors.md). |
| f2f54f0 | 48,750 of the seeds 100001 to 150000, with 1,189,780 faults | 34 | The other 1,250, from 146251, were stopped before their end, and had two more failures by then. |

The 36 failures at f2f54f0 were of four kinds. The run has not been repeated since.

| Failure | How many | State |
|---|---|---|
| An emitter closed without an error, and an entry was never reported as saved | 15 | Fixed in 742b127, except on a full disk. Seven of the seeds were traced to that cause. |
| Entries that had rightly expired were called a gap | 16 | Six seeds were traced; see below. Floors have since [given way to cuts](#expiry-by-cuts). |
| An emitter could not save after healing: seeds 104740, 128337, 135408 and 146937 | 4 | Only 135408 was traced; see below. Its cause went with closing. |
| A rebuild amid faults did not end in time: seed 109554 | 1 | Fixed: [an old denial](early-bugs.md#an-old-denial-kept-honest-servers-from-being-asked). |

## What it found

The first four are in [early-bugs.md](early-bugs.md).

| | Schedules |
|---|---|
| Two epochs could both be saved with one sequence number | 4 of the first 230 |
| Pebble spun or panicked after a failed write, and a failed opening left a goroutine behind | all; 2 of 230 |
| A server with a full disk could not be stopped | 1 of 60 |
| An epoch in between hid a rival | 1 of the next 1,000 |
| **A thief's old epoch can raise a floor above the host's new ones.** | 1 of that 1,000 |

The last needs a thief with a host's keys, and a server that then gets nothing from that host for a whole retention period.
The thief's epoch, with a high number, is then the newest that is due, and becomes the floor (R14). The server refuses the
host's own next epoch as expired, from the emitter and from repair, for ever. If four servers do that, the host cannot write.
If fewer do, its batches are saved with less margin. By reasoning alone, one such server and three liars also make the four
that a rebuild wants for a floor, and it would then call those batches expired.

Keeping a floor from crossing a hole is no cure, since the thief can use the very next numbers. It took a change of R14,
which is in [floors.md](floors.md).

## Two later failures, at f2f54f0

**"Closed without an error, and entry N is not saved"**, in about one schedule of 4,000: seeds 114061, 117528, 122527, 140058,
140401, 141989 and 145710. `Close` was not at fault, although we suspected it first. A batch had its seven receipts, but could
not be reported until its checkpoint's receipts were sealed in a saved batch (R11). The spool's state passed it all the same.
The run then ended with an error, and the next run neither sent that batch again nor reported it. The checker notices only if
that next run closes cleanly without having saved a later entry, which is why it is rare.

In each of the seven, an earlier run ended with such a batch waiting. The cure is that the state passes only what is
reportable. With a first version of that change on f2f54f0, all seven pass.

**"After healing, an emitter cannot save what it has accepted"**, once: seed 135408. **It stopped a host's
writes, until closing was removed (R33).** An emitter comes back with unsaved batches after an outage of twice the retention, while three liars give no receipts.
Six honest servers give receipts at once. The seventh is already closing those epochs (R14), and calls them expired. Within twenty
seconds all seven have closed them. But the emitter never offers an item again to a server whose receipt it has. So the tally
stays at six receipts and one claim of expiry, where it needs seven or four, and nothing later of that host can be reported.
No saved entry is lost. By reasoning alone, a restart of the emitter ends it: the tally starts anew, and all seven then refuse.

## Refilled servers lost the floor

At commit f2f54f0 about one schedule in 3,000 fails with "P2: the rebuild after healing is damaged ... gap 1-N". The seeds 101634,
103856, 104121, 116646, 139073 and 144074 show it. It was a bug of the product, and went with the floor itself (R33).

No young entry is lost. In all six, every saved entry that is missing was written before the outage of two days, and had
rightly expired. The rebuild calls those a gap, and the host damaged, so an investigator gets a false alarm.

### The cause

We replayed the six seeds with more log lines, which left their traces unchanged. In each, eight or ten servers had the floor.
Six to eight of those were then wiped and refilled, never more than three at a time. Only two or three still attested the
floor, and a rebuild wants four (R14). Repair does not pass a floor on. A refilled server has to find it again by closing the
oldest epoch that it holds, and two things keep it from that.

1. **Repair nearly always dates an epoch by the time of the repair.** R14 allows that only for want of seven peers' times. But an
   exam begins as soon as four peers put an epoch in doubt, and `turn.survey` asks only the peers that have done so by then. In
   these schedules 1,109 of 1,154 attempts to keep a repaired epoch had fewer than seven times, and 1,083 had four. The epoch at
   the floor then looks young. With a minute's wait before the rebuild, all six seeds still failed. By reasoning, the server
   stays without a floor for one whole retention, and keeps all that it has repaired for that long too.
2. **A server says "ready" before it has its floor back.** Even with the right dates it must first move its log into a segment,
   close the stream, and hear that six peers have closed it. Nothing waits for that.

So the wipes need not come within seconds, as they do here. Seven disks that are replaced within one retention would do, or
four if three liars deny the floor. The alarm then lasts until seven servers have closed the stream again. (Reasoned.)

Our first guess was that the floor only comes back too slowly. The minute's wait refuted that. The guess in
[floors.md](floors.md), that the repaired epochs are due at the server's next pass, is wrong for the same reason.

## Expiry by cuts

We had planned to mend the floor, by better dates for repaired epochs and by passing it on between peers. The first was tried in a
scratch copy, and three of the six seeds still failed. Signed cuts replaced it instead. The simulator's operator now asks, signs and
publishes with the product's own code, and the checker became stricter in three ways.

- It used to excuse any server for lacking anything that was old. Now a server may lack a batch only if it has synced a cut above it.
  So a wiped server counts among the three faults until it has the cut, and must not say "ready" before.
- A host whose clock, or any server's, had jumped was allowed to be `open`, because of the two times that dated a floor. That excuse is gone.
- Each cut is checked against every saved batch, before and after it.

| Schedules, all with an outage and a retention of one day | Faults | Failed |
|---|---|---|
| Seeds 1 to 700, otherwise as drawn | 32,802, of which 10,079 were the wipes after a cut | 0 |
| Seeds 1 to 240, with a fault every 400 ms, most of them wipes | 16,118 | 0 |
| Seeds 1 to 150 as drawn, once a cut also needed each checkpoint to follow the epoch before | 7,068 | 0 |

Each of the seven planted bugs of cuts is caught within the first 371 seeds. The one that takes longest is a cut that passes over
missing numbers: it needs a dormant thief who has reached four servers with a far epoch.

## A crash that moved

Seed 822553 was the one failure in 3,000 new schedules, and the fault was the checker's. An emitter was killed with a batch written and not synced. The checker noted the crash after that batch, as the next run began.
That run lost its power before it had synced anything, so the batch was gone, unsaved and never sent. The rebuild rightly put the open end before it. A crash's place now becomes final only when a run has synced its spool.

## A robbery

A thief needs several things to go wrong in the right order before he can reach the past. So he arranges them himself, amid the plan's other faults.

1. He takes over up to three servers. One to three honest ones are cut off from everybody but him, while the host saves 24 batches in one epoch.
2. He copies the emitter's own keys: the tree, and the entry, batch, header and ticket keys of the open epoch. In half of the robberies the host runs on.
3. He offers one kind of forgery to all ten, with the best tickets that those keys make: decoys with high numbers, unsigned copies, other headers for the
   host's ciphertexts, rivals that claim a stop, or entries of his own after the host's. From now on all liars sign for whatever he offers, and serve it in place of the truth.
4. If the host runs on, he gives one server an unsigned copy of its next batch, and then the true one.
5. He opens the next epoch at a saved number, seals the receipts that he gets for that, and adds entries. Sometimes he does so in the epoch after too.
6. Before and after that, up to three disks are replaced, and he races repair to each with all that he has.

## The planted bugs before agreement

At 11a734a2, 33 were run, and 31 of them were caught. The seeds change with nearly any change of the product.

| Bugs | At 11a734a2 |
|---|---|
| The last 28 of the list, from `past-is-replaced` on, but for the five of them that are named below | All 23 were caught by seed 10. |
| `old-keys-forgotten`, `key-share-not-checked`, `repeat-with-another-signature` | Caught by the seeds 19, 23 and 24. |
| `believes-any-rival`, `relay-believed`, `two-witnesses`, `loss-not-noticed` | Caught by the seeds 29, 31, 34 and 65. |
| `rekeying-hidden` | Caught only by seed 247. It needs a re-keying, and a relay that hides the file and leaves the receipts as they are. |
| `cut-passes-missing-numbers` | **Not caught** by the seeds 1 to 296, where the run was stopped. It needs a dormant thief who has reached four servers, and once took 371. |
| `window-begins-late` | **Not caught** by the seeds 1 to 100. No more were played to their end. |
| The other 19, which are among the first 24 | Not run. They were caught within 12 seeds at a slightly earlier commit, which was not noted. |

`window-begins-late` may never be caught, for two reasons. A window seldom begins at the last entry of an epoch: a probe in the store saw that in one of the first 16 schedules, and there seven servers lied.
And by a reading of `gather/walk.go`, the bug loses no entry, since a rebuild begins an epoch before the one that the servers name, and goes further back if that is too late. A form of the bug that also took out
those two defences passed the first 16 seeds too, and was not kept. So the simulator has not been shown to notice a window by number that begins late.
