# What earlier commits survived

**Part.** Doubting.

**Subject.** The independent checks of 14deeb9 to 6a819ef.

**Status.** Record.

## The last checks

[The checks after the last fix](last-checks.md) ran on 6a819ef. Real clients lost no confirmed entry, and got no false one. Promises 2, 28, 31, 37 and 42 were broken, in ways that fit two open bugs, and 39 of 5,000 schedules of the simulator failed.

## Before those

**Nothing in this section is a claim about the present code.** These checks are older than most of [the bugs that were found since](bugs/README.md), some of which lost saved entries.

A checker who had written none of the code ran these on 14deeb9, with new seeds. The *harness* is the checker's own: it drives real
clients over stdin, HTTP and RELP, and compares what comes back with its own record. It caught all ten faults that were planted in it.

| Run | Schedules | Faults | Entries checked |
|---|---|---|---|
| Harness | 64 | 1,059 kills (749 of emitters), 520 liars, 330 cuts, 225 rollbacks, 221 wipes, 216 pauses, 183 damaged disks, 104 broken links, 156 outages | 79,459,661 |
| `swlab soak` | 163 | 778 | 3,610,993 |
| 14 machines | 1 | 4 partitions; power cuts of three single servers, two emitter machines, all servers, and twice of everything | 19,986,966 |

| Promise | Violations | How far these runs reach |
|---|---|---|
| P1 | 0 | every saved entry: with three liars, with three more down, and from four servers |
| P2 | 0 | order, and the numbers in every finding; 1,460 bundles, 368 of them also by the second verifier |
| P3 | 0 | only that no plaintext is on a disk and three servers give nothing; the rest is in the tests above |
| P4 | 0 | 11 copied host folders; stolen memory is in the tests above |
| P5 | 0 | 316 periods without a quorum |
| P6 | 0 | 44 rounds with four to ten liars |

On the 14 machines, 1,500 of the 2,000 simulated hosts were rebuilt past three liars before the checker's time ran out. All were
rebuilt without liars, from seven servers and from four.

One change to the programs came later: a second attempt to connect after a timeout. With it, at d44535a, its author ran 80 more
schedules of `swlab soak` (446 faults, 1,739,199 entries), with no violation. The independent check was not repeated.

Another checker, who had also written none of the code, attacked the commits from ec1eedd to 3151fcf with the source in hand. It
found 14 faults, of which six lost saved entries, and all are in [the journal](early-bugs.md). It saw ten of them gone again.
Its own record of 8 runs, with 1,662,973 saved entries, 486 rounds of damage to files, 739 kills of emitters and 28 cuts of the network,
showed no violation. Those runs missed the two worst faults, which only aimed attacks found. It did not reach power loss, the remote
tier, four or more liars, or the second verifier, and that check was not repeated as it was.

Earlier rounds found real breaches, which are [fixed](early-bugs.md). The last lost saved entries: a server whose segments were
deleted while it ran said "ready" without refilling them. Its three failing seeds passed after the fix.

**Right, but slow or late:**

- Liars could make each host's rebuild wait. With three liars and three servers down, 600 small hosts took 24 minutes (at 14071ca). With three liars after
  a power cut, 500 hosts took 85 s or more, against 17 s without, and a third were `incomplete` past their last saved entry. The slowest
  single rebuild took 43 s. The commit of those two runs is not recorded here.
- Liars slow writes [somewhat more than dead servers do](liars-and-writes.md).

Forty fuzz targets each had ten million inputs at 14deeb9, and nothing was found. Six of them had theirs in two or three
independent parts. `FuzzForgedEvidence` proves only the changed record again. `FuzzForgedBundle`, the forty-first, verifies the whole
bundle, and had only 77,000 inputs then.
