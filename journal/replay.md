# Relays replay what a server has missed

**Part.** Keeping.

**Subject.** Why a returning server is filled by the relays and not by its peers, what proves a replayed share, and what that cannot do.

**Status.** Partly replaced by [what a backlog is worth](backlogs-and-a-lost-site.md).

## The problem, and how we knew

At the fleet's load, three returning servers did not catch up at all while it lasted. For each entry and each of the three, the healthy seven spend 5 µs on repair,
and every save waits for those seven. To catch up within half the absence would take six to nine cores of each. No pacer can find that.
A spike in which relays sent what a server had missed cost the relay 0.2 µs an entry, the returning server 1.3, and the peers nothing. It had no proof, ledger, pacer or live load.

## The invariant

**A server stores only its true share of a record that was agreed.** That is repair's invariant, and [R47](../docs/protocol/catching-up.md#r47-a-replayed-share-counts-by-four-receipts-for-its-name) keeps it
with four signatures in place of four connections. The exhaustive model finds rivals stored without any one of its three parts: four signers, a name that the server computes, and current keys.

## The options

| Question | Chosen | The others |
|---|---|---|
| What shows agreement? | Four receipts | Seven would add three quarters to the proof, and repair takes four keys' word anyway. Peers could list their parcels' roots, but they keep no parcels, and it is their work that we want to spare. A later batch that the server holds proves nothing of the earlier ones: a thief can chain to a rival that was never agreed. |
| What is kept? | Any saved batch, with any four of its receipts | Whole parcels with their ParcelAcks were the first design. But a parcel's items are saved by different commits, a slow server misses only some, and a batch may go alone. One proof for scattered leaves serves all of those. |
| When is a batch missed? | Its server has not signed a second after the save, or is not connected | A cursor in one queue of parcels needs [a design that lost](packing-parcels.md). Telling apart skips, refusals and lost connections takes four hooks where this takes two. |
| One file for all, or one for each server? | Each server's shares, as they will be sent | The ciphertext once is as large for three servers, three times as large for one, and must be coded again while the relay is busy. |
| Does it outlast the relay? | No: the files have no names | Otherwise there is a format to keep, files to clean up, and ciphertext left on a disk. |
| Who dials? | The relay | A relay's port need not be open to the servers. |
| How is the link shared? | The server asks for each 2 ms of its grant | TCP's own window would let forty relays fill their sockets at once, which is a fifth of a second of 10 Gbit/s. |
| What date does a share get? | Its latest receipt's, within the last hour | We first took the time of the replay. An independent tester saw that a host which had died meanwhile would then seem alive to `watch`. |

## Servers that have lied are not served

A relay has a liar's receipt, and so keeps nothing for it. To serve one, every relay would have to write all that it carries, at all times: 22 MB/s, or 1.9 TB a day.
And it would be of no use. A server that was taken over gets new keys and an empty disk (R36), so it lacks ninety days, and cannot open what was wrapped to its old keys.
Only the lab's liars turn honest with the disk that they had. They are repaired by stream, as before.

## The numbers

`workloads/three-return.json` kills three servers for 15 s, on links of three and a half times the live load, with sites 30 ms apart. These runs have 1,600 whole emitters, three relays
and 80,000 entries a second, on 32 cores that ran nothing else. Every entry was then rebuilt past three liars. They alternated.

| | Repair (41d31e2d) | Replay, on repair's pacer (08e86fbd) |
|---|---|---|
| Seconds to catch up; the target is 7.5 | 20.3, 15.9, 16.6 | 19.3, 18.1, 18.7 |
| p99 while they are away, ms | 155, 152, 155 | 155, 159, 153 |
| p99 while they catch up, ms | 399, 189, 226 | 162, 173, 159 |
| The seven's cores before the fault | 3.74, 3.68, 3.57 | 3.62, 3.80, 3.63 |
| The same while the three catch up | 6.46, 6.74, 6.58 | 3.54, 3.65, 3.48 |
| The relays' cores while the three are away | 3.70, 3.59, 3.61 | 3.91, 3.94, 3.91 |

**So the saves and the seven no longer notice a return, but it took as long as before.** The cause was the pacer: see below. With one of its own (61bb46fe), two runs of 600 hosts on a machine
at a load of 70 to 110 took 12.1 and 14.5 s. The seven then used 2.44 and 2.53 cores, against 2.48 and 2.30 before the fault.

These are single runs, from before that change.

| | |
|---|---|
| Ten minutes away, with 150 hosts and one relay, in memory on four crowded cores | Level after 288 s, where the target is 300. The p99 was 541 ms meanwhile, and 485 during the absence. The seven took 0.80 cores, and 0.95 before. Repair brought nothing. |
| `BenchmarkReplay -replay-relays 16`, with no live writes, on a crowded machine | 2.6M entries a second on four cores, at 8.0 µs a share with the relays' sending and the idle peers. A profile puts the server at about 6. So 4M should take five cores and 550 MB/s, which we have not shown. |
| One server runs for 8 ms in every 400, for 20 s, with 300 hosts | Level 5.3 s later, all of it by replay. |
| 300 hosts on the fake clock of `test/scale`, away for 15 s | Level after about 9 s, with a p99 of 137 to 139 ms in each second, as before. Repair takes 11 s, and up to 180 ms. |

**The link sets the floor.** A replayed share has 688 bytes in the fleet's parcels of 50, and 725 in parcels of ten, of which 635 are the share itself. So 15 s take 6.1 s of a link
that is full to the last byte, and the grants fill about 88% of what is spare. The rest goes to the start: the server opens its hosts' checkpoints and reads its peers' lists and votes,
and its grant takes one to three seconds to grow.

## What failed, and our wrong guesses

- **We gave the replay repair's pacer, and it stayed at its floor of an eighth of a core.** Under a heavy load that pacer grows only from what was just used, and a replay works in bursts.
  The fake clock had hidden it, since its load is light. In single runs, paying nothing took the server to all 1.2M entries in about 10 s, against 0.9M in 15. Tolerating three times the queue on the link gained nothing by itself, and raised the p99 by a fifth once the link was full.
  The slow start is for peers' cold disks, which a replay does not read. So it has a pacer without that.
- **The proof first took 123 bytes a share in small parcels.** Most of it was the same digest, and the nodes above a parcel's unused places. Leaving those out brought it to about 70.
- **Every relay shows the same commit at the same moment,** so a cache of signatures still checked each three times, until the check held its lock.
- **Only long backlogs made repair wait at first.** After two seconds away, both then brought the same shares, and the p99 rose from 137 ms to 162.
- **The second that repair gives the relays after a start also refused hosts a word,** which an existing test caught.
- **A link that is narrow only for the relays is not served.** The pings meet no queue, so the grant is too wide, and the portions come too late. Repair did all the work, as before.

## Repair keeps its makers, and its pacers

We had hoped to delete [delegated repair](delegated-repair.md). It still earns its place, since lost disks, liars and direct hosts have no backlog.

| With replay turned off | Peers make the shares | Four shares are fetched |
|---|---|---|
| Three away for 15 s, on the fake clock: entries lacking 13 s later, of 228,000 | none after 11 s | 154,000 |
| The worst second's p99 meanwhile, ms | 180 | 138 |
| `BenchmarkRefill -hosts 150 -absence 3m`, alternately on four overloaded cores: µs an entry at the taker | 2.9, 3.9, 2.7 | 8.1, 7.7, 9.2 |
| At its peers | 19, 24, 11 | 47, 42, 43 |

The last two rows include the servers' idle work for as long as each run took, so they overstate the gap.

We also meant to put one pacer with one signal in place of repair's several, and did not. The grant guards the link, the pacer the disk and the processors, and the pause a slow seventh server,
and [each was added](spare-link.md) for a loss that the others had let through. The pacer also bounds what peers and thieves can ask. A replay has the same three limits, and no further one.
[The three instances of the pacer have since become one](what-a-return-costs.md#one-pacer).

## What is left

- On the fleet's machines, at 4f6e699f, slow servers were replayed 17,000 to 27,000 entries a second, and hosts resent nothing. But three liars that turned honest had no processor to spare, and did not catch up while the load lasted.
- A relay does not replay by a detour, and a backlog ends with its process.
- The tickets' sixteen bytes of zeros are 2% of a replay.
