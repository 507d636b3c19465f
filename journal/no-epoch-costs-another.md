# No epoch costs another its entries

**Part.** Rebuilding.

**Subject.** Doubt that loses no entry, swollen epochs, and a rebuild's memory.

**Status.** Stands.

Figures with a unit of time or memory are single runs on a machine that others kept at a load of 50 to 150.

## The problem

A thief gave one epoch two versions of its first batch, and then 15 MiB more every few seconds. The host was revoked,
enrolled again, and saved 2,000 lines. They could not be rebuilt, from ten honest servers. The server's fault was a size
that came out as zero. The rebuild's was that it dropped each server that had sent too much.

That was the fourth time that honest servers had been dropped for something that a thief, or plain expiry, had done to them
([early-bugs.md](early-bugs.md#getting-a-rebuild-done)), and the [reviews](review.md) had two more on their list. Each fix had excused one
more thing that an honest server may say. There was no reason to think the list complete.

## What a rebuild holds against a server

- *Excuse these cases too.* The fifth patch of the same kind. Not built.
- *Start each life with a clean slate.* That saves the next life and not the next epoch, and lets liars spend their
  allowance 4,096 times. Not built.
- *Never give up on anyone.* Liars then cost [hours](waiting-for-liars.md).
- **Make the punishment harmless.** An entry needs shares from four servers. So a rebuild can ignore the *word* of any three,
  for any reason, as long as it still asks them for shares that are missing: the fourth holder leads it there. The
  account of wasted time need then not be fair. It only has to put liars among the worst three before long.

We built the last. It leaves four liars or more unbounded, which the tests forbid, so there is one more step: a server that
has wasted its time, or names a life that few others do, is asked for the signed checkpoint at each head that it claims. That is the
one thing that an honest server can always show. Those that cannot are ignored however many they are.

A timeout used to bench a server for a minute. Now it is asked a question that takes no work, and is down only while that goes unanswered.

| on `synctest`'s clock; entries that came back | before | after |
|---|---|---|
| 200 MiB in one epoch, on ten honest servers | 3 of 8 | 8 |
| 57,344 headers in one epoch | 8, with no server heard out | 8, with seven |
| one epoch that no server can serve in time | 0 of 8 | the other 7 |
| twelve lives that were never saved, on one of four holders | 0 of 3 | 3 |
| one of four holders paused for 15 s | 0 of 5 | 5 |
| three liars and one down: epochs read for a window of one | 448 | 3 at most |

## Memory

A thief and three liars can bring seven full epochs under one number onto every honest server: 112 MiB of ciphertext, and with
empty entries nearly three times that again once opened. The old budget counted only answers as they came. It left out headers,
which take some 600 bytes for 170 sent, and opened entries, and let the chunk whose turn it was overdraw it in every job at once.

- *A larger limit for one answer.* Ten answers of 61 MiB do not fit, let alone in eight jobs. Not built.
- *Spill to a file.* A rebuild would then need a disk that it can trust to be large enough. Not built.
- **Count everything, lend in turn, and slice.** Each job has a share. What does not fit is done again with a loan, of which
  only a few are out at a time. What does not fit with the largest is read a few indexes at a time, with the same 6 MiB for an answer.

Slices alone do not bound the dossier, which the verdict needs whole. So contents are kept up to the size of the largest lawful
epoch, in the order of the indexes, and the rest counts as altered. Two ways to crowd the true batches out turned up on paper, and have
tests: twins, and a copy's own checkpoints. One remains, and is in the threat model.

`TestStolenHostsAndLiarsCannotFillARebuildsMemory` has real processes: 100 stolen hosts, three `overflow` liars, and
`rebuild --all --keep-evidence`. The collector is told to stay under 800 MiB and otherwise lets the heap double, so a peak near 800
says only that the live heap stayed below that.

| 4 hosts with heavy epochs, and 96 with unsigned or fragmented ones | peak RSS, MiB | seconds |
|---|---|---|
| all hosts | 773 | 13 |
| all hosts, `--jobs 64` | 833 | 11 |
| the heavy hosts, with a fourth server down | 675 | 26 |
| all hosts, of which 16 have two heavy epochs in a row (`-heavy-hosts 4 -planted-epochs 2`) | 827 | 66 |

That last run was stopped at a limit of three minutes, before its part with a fourth server down had ended.

The sum of all bounds, if each were met at the same moment, is more than 1 GiB (reasoned): the job with the largest loan can hold
three dossiers while it looks ahead for the receipts of a fork. No test has come near that.

## Wrong guesses

- The first run of that test took 1,084 MiB, and none of it was the thief's. A report was a pointer into its fold, so the
  summary kept every host's statements: 2 MB from a liar, a hundred times.
- We first let every answer that was too long count against its server. Liars could then use up an honest server's count by
  making the slices tiny. A server now pays only for the slices that it ends.
- We gave a server that had never answered a shorter wait, to save time on slow liars. That lost the entries of a holder that was
  paused from the start. Doubting it after one timeout saves the same time and loses nothing.
- The review said that an answer which found no room was charged as misleading. We could not make the old code do that.

## The price

| | before | after |
|---|---|---|
| 1.5M entries of one host, CPU seconds (three runs) | 3.1 to 3.6 | 3.0 to 3.1 |
| 60 hosts of 10,000 entries, `rebuild --all`, seconds (two runs) | 1.2, 1.6 | 0.6, 1.3 |
| one small host, three servers down and three `slow`, seconds | 20 | 20 |
| the same with `garbage` | 10 | 11 |
| the same with `mixed`, which stalls on one question in twelve | 10 | 10, 20 |

A server whose shares are needed is now waited for in every epoch, where it used to be dropped after a minute. What is learned of
a server is still forgotten from one host to the next. With eight hosts at a time, only two can work on full 16 MiB epochs at once
(not measured).
