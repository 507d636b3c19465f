# How agreement is tested

**Part.** Doubting.

**Subject.** Thieves who can only make offers, benches with peers that echo, and what the simulator adds.

**Status.** Stands.

## The problem

Most tests of a thief planted rivals on honest servers, by a script or straight on their disks. With agreement that state cannot come about, so those tests could neither pass nor show anything.
Many other tests offered a record to one server and waited for its receipt, which one server can no longer give.

## Thieves who make offers

Each history of the seven open bugs is now played by offers to ten real servers, in `test/attack/agreement_test.go`. Three liars vouch for everything, serve the thief's records and deny the host's.
The same tests were first run on a cluster without agreement, to show that they attack at all. All eight rivalries failed there: the thief's entries came back as valid, or the host's were withheld or forked.
The purge gave `intact` for the thief's entries, and the real emitter reported 1 to 20 as saved of which 1 to 5 came back.

They run on a simulated clock, over the network of `internal/lab/pipes`. So servers serve their whole probation, which the other attack tests cut to a nanosecond, and a history with twelve new disks takes seconds.

The old tests stay, on a cluster without agreement, since its epochs are kept for their whole retention. Those that were marked as known bugs now pin the answer that such an epoch gets, under names that say so.
Two tests of forks had once been changed to accept a fork where they had demanded the host's entries. Their names and their first demand went to tests by offers.

## Peers that echo

| Option | Outcome |
|---|---|
| Offer each record to seven servers | Not built. Many tests need a record on just one, or have the other nine down. |
| Stand-ins that speak the echo link | Not built. A link and a comparison share a port, so a stand-in would have replaced `Serve` in every test, or made a server that is down accept calls. |
| The bench tells a server that all its synced votes are agreed | **Chosen** for `internal/server`. It needs no hook in the product, and takes 2 ms. |
| Four peers say that they have stored whatever they are asked about | **Chosen** where servers have fronts or are processes. It takes the slow path, 250 ms a round. |

Both are more than three liars could do, so a test of safety must not use them.

**Wrong guesses.** Five tests stop a disk and expect a refusal to wait for it. With agreement a rival of a mere vote is refused at once, so two marked bugs seemed to be gone. They were not: the tests now wait until the first record is agreed.
A test that passes with agreement may also have lost its subject, as those of the peer check did. Such tests run without agreement, or under both rules.

The emitter's three slow tests of stale receipts need a server that signs alone, and run without agreement. A successor with agreement was written and taken out again: it passed with the host's rule removed,
probably because a host forgets a receipt when its connection ends. It would have to be built on a relay that keeps the receipt.

## The simulator

- **The added thieves first diluted the other faults.** As heavy weights in the plan they took a quarter of all strikes: 206 kills in 200 schedules where there had been 290, and 139 power cuts for 207. They now strike beside the plan.
- **The stale receipt never struck,** since no server can sign alone. Six voters are now cut off from each other, so that only the seventh hears all their echoes.
- **Votes were hardly guarded,** because an agreed record nearly always spreads to all. `lone-record` leaves one on a single server, and then takes its voters' power and disks.
- **The judge excused too much.** It still let an entry that was saved after a theft be set apart or replaced. A reviewer found that. It now excuses that only where a cluster began without agreement.
- **Its count of faults is stricter than the protocol's.** It ends a fault as soon as a disk has all records again, and takes a cleaned liar back with its disk. The protocol waits for the end of the probation, and for an empty disk. So a schedule may have more than three faults by the protocol's count, and must pass all the same.
- Its own test for rivals reaches any distance again where servers agree, and it checks as many windows and as much evidence as it did before that was halved.

## What was found

| By | Find |
|---|---|
| A test of the emitter that hung | A host never offered an item again to a server that had signed for it and lost it, so six others waited for ever for the seventh vote. |
| The simulator, once in 200 schedules | A torn commit left a batch without its checkpoint, and the server signed for the batch while the checkpoint only waited to be agreed. |
| Reading R7 beside R10 | A retired unwrap key made a cleaned server vote for junk. With three liars, its refusal stopped a host whose keys nobody had. |
| A front that hung up on links | Two servers redialled each other without a pause. |
| The simulator | A copy's empty batch with a later time makes strays of what the host saves after a crash. That is R23 as written, and [an open bug](bugs/empty-batch-ends-a-window.md). The judge allows exactly that. |

## Planted bugs

Eleven bugs each take away one rule of agreement. Each was played on a few seeds only, on a machine that was busy.

| Bug | Result |
|---|---|
| `vote-beside-a-vote`, `vote-beside-a-record`, `votes-not-loaded`, `votes-not-written` | Caught by seed 2. |
| `votes-not-copied`, `only-near-rivals` | Caught by the fifth and the sixth schedule with a lone record. |
| `six-votes`, `word-of-three` | Caught by seed 7. The first had passed 25 seeds, which is why `split-votes` was added. |
| `receipt-for-a-fingerprint` | **Not caught** by 25 seeds. No thief of the simulator gets an unsigned copy to seven servers first. |
| `marked-before-the-switch` | **Not caught** by 14 schedules with a switch. It needs a thief who marks early, and whose rival is stored too. |
| `nothing-is-ruled-out` | **Not caught** by 25 seeds. The judge lets a rebuild amid faults ask to be tried again, and the liars have stopped before the rebuild from four. |

`test/attack` plays the attacks behind the last three. The older planted bugs were not played again. Those whose rules agreement has replaced are now hunted in schedules without it.

## Schedules played

The goal was 5,000 new schedules. The machine was shared, and far fewer were played. A schedule now takes about five seconds of a core.

| Commit | Seeds | Result |
|---|---|---|
| Just after 3e3119f2 | 1001 to 1200, and 3101 to 3200 | 299 passed. Seed 1092 was stopped by hand after two minutes. It was still moving, and babbling liars on echo links were the likely cost. They now send one frame. |
| 9dd70e0a | Six ranges of 50, from 10001, 12001 and 14001 on | All 300 passed. |

One schedule in five begins without agreement, and its thieves can still cause what unmarked epochs keep. The judge does not excuse that, so a long run is likely to have a few such failures.
