# A thief's receipts file makes his rival valid

Open, for unmarked epochs only. Servers now agree before they store (R9). No honest server signs for a rival of what is saved, so he gets no file for one. A file of his from a later epoch finds no rival to choose. `TestAThiefGetsNoHonestReceiptOverManyNewDisks` and `TestAThiefsLaterReceiptsFileMakesNoRivalValid` make the attack by offers to real servers, and fail without agreement.

**Kind.** Saved entries can be lost.

**Effect.** In epochs from before the switch to agreement, a receipts file that a thief has left makes his rivals of saved entries valid. The verdict is never `intact`, and a finding says that the file has decided.

**Breaks.** 31.

**Shown by.** `TestWithoutAgreementAThiefsReceiptsFileChoosesHisRival`, `TestWithoutAgreementAThiefsLaterReceiptsFileChoosesHisRival`, `TestWithoutAgreementAThiefsReceiptsFileMakesASavedEpochAnInsertion`, `TestWithoutAgreementAThiefsFileChoosesAgainstACheckpointThatIsAwaited`.

**Evidence.** It was shown on scripted hosts. No run of the programs is on record.

This page once said that the bug was fixed, and its tests took the outcome for right. The rest of it is about unmarked epochs, and has the tests' earlier names.

**In detail.** If the receipts file is such a thief's, his rival of what the host saved after the theft is returned as valid, with no new disk. The verdict is `damaged` or `incomplete`, and the finding says that the file has decided.

**How it shows.** A host saves a batch after its memory was copied. The thief gets a rival of it onto one honest server that has missed it, and three liars serve that too. He then saves a batch or an epoch that
follows the rival, and leaves those receipts on the host. Without a file the rebuild reports a fork. With his, it returns his entries as valid, and exports the host's apart as `inserted`. The verdict is `damaged`.
It takes no new disk. What was saved before the theft is not affected.

**Cause.** The file stands for all that it descends from (R21), because an honest host saves in order. A thief need not, and the file is taken from the very host that he had.

With [a stale receipt](stale-receipt-overrules.md) he can even have the file name his rival itself, or a batch that no server shows, whose numbers then make the host's next epoch an insertion.

**What was tried.** A file that settles nothing was built: what it names counted as one more branch of a fork. That removed the wrong answer, over random histories and with every file that a host or two copies could leave.
But the host's true file then brought nothing back, so a thief could keep from being valid all that the host saves beside his rivals, and `TestACopysLargeRivalsDoNotSpoilWhatTheHostHasSaved` demands otherwise.
[No rule tells the two files apart](../../docs/threat-model.md#a-thief-on-a-host) while a save takes one round. The change was left out.

So to give a file is the investigator's word that it is the host's own, and the guide says how to rebuild a host that a thief has had. A finding says when only the file has decided,
which `TestAFindingSaysThatTheReceiptsFileHasDecided` checks. Neither is a fix.

These were considered, and not built.

| | why not |
|---|---|
| Servers refuse a batch that does not follow the one which they hold. | The thief gives them none at the position before it. To wait for that would stop every server that has missed a batch. |
| Believe only the batch that the file names. | A stale receipt lets him name his rival. And the true file would no longer settle anything before its batch. |
| Seven servers attest, now and then, that they hold the whole chain and no rival. | A rival opens only if four servers serve it, so one of the seven would have to be the thief's liar. He would refuse. |

Joining an honest copy of the file, from that batch on, [keeps his rival from being valid](joined-receipts-files.md).

**Tests.** `TestAThiefsReceiptsFileDoesNotMakeHisRivalValid`, `TestAThiefsLaterReceiptsFileDoesNotMakeHisRivalValid`, `TestAThiefsReceiptsFileDoesNotMakeASavedEpochAnInsertion`
and `TestAThiefsFileDoesNotChooseAgainstACheckpointThatIsAwaited`, marked as expected to fail.
`TestNoCopyDisplacesWhatItsHostHasSaved` checks over random histories that no answer is wrong without a file or with the host's own, and that a thief's file does not reach the past.

## A second round was built, and left out

**What was built.** A host sealed the seven receipts of each batch with entries in a later batch, and reported the entries only once that one was saved too. A rebuild let a batch win only by receipts
of its own, sealed or named in a file, and never by descent from the file. Two rivals with receipts were a fork. An empty batch counted if it led to entries that had receipts. Heirs were gone.
The emitter, the spool, the evidence, both verifiers and the specification changed. Servers, repair and relays did not. Its last state is 65432560, which is in the history, but none of it is in the tree.

**What it fixed.** The three tests above passed, and so did [that of a long rival](long-rival-forks-later-epochs.md), and the random histories with every file of a thief's.
`TestACopysLargeRivalsDoNotSpoilWhatTheHostHasSaved` passed once its host sealed its receipts, and needed no file. So did the simulator's 200 schedules.

**What it broke, and was mended.**

- Receipts were sealed behind a whole backlog, so `TestAHostOnASlowLinkSavesTheBacklogOfAnEarlierRun` saw no report for 41 s, where 25 are allowed. They were then sent ahead of an earlier run's backlog, and it passed.
- A tester found that a thief's entries were valid at confirmed numbers with no receipts file, in 12 of about 460 scripted histories. That took a stale receipt and one honest server away. After two more rules, 2,400 passed.

**What it broke, and was not mended.** That tester advised against keeping it. All but the last of these need no thief.

- The promise that an entry takes at most four times its size. An average batch's receipts are larger than its entries.
- `TestAFleetRecoversFromASlowSeventhServerWhileItsLoadGoesOn`. Behind a backlog a host took about 8,050 bytes a second of a server's link, and not 5,700. So a link with 30% to spare never caught up. The test passed only with a faster link.
- In an outage, a spool of small batches took 5.8 times its `--buffer`.
- An emitter that was stopped in an outage, and killed ten seconds later, left its host `open` for good, where it leaves a clean stop.
- Receipts still waited behind the running emitter's own backlog.
- The host's own file no longer settled a fork with a checkpoint that has a stale receipt. No sound rule can, since the thief's file may look the same.

It also left [the epoch after a crash](rival-valid-while-the-epoch-after-a-crash-is-awaited.md) and [crowding out](copied-host-runs-on.md) as they were. The full CI was never run on it.

**What it cost.** These are single runs against d237626, with the whole cluster on six cores of a busy machine, and no delay between the sites. So the times are rough.
`steady.json` was scaled to 100 hosts at 50 entries a second each, for 25 s, and `many-hosts.json` to 7,500 hosts at one a second, which fills those cores.

| | steady, before | after | many hosts, before | after |
|---|---|---|---|---|
| Time to saved, p50 and p99 (ms) | 56, 97 | 79, 201 | 98, 1,262 | 1,286, 4,325 |
| Stored bytes a byte | 3.72 | 7.72 | 13.7 | 33.9 |
| Bytes on the ten disks for an entry of 300 | 1,117 | 2,314 | 4,118 | 10,164 |
| Batches | 24,380 | 48,347 | 197,536 | 297,849 |
| Processor seconds: servers, emitter | 23, 13 | 30, 20 | 93, 54 | 131, 69 |
| Catching up after 6 s away (s) | | | 8.9 | 22.0 |

**What is left to try.** Servers could check a batch's receipts when the host shows them, and keep only that they did. That would save the room on the disks, though not on the links, and need not wait behind a backlog.
It changes the offers, the relays, the store and repair.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
