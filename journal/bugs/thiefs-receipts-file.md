# A thief's receipts file made his rival valid

Fixed. A receipts file decides nothing between unmarked rivals, unless the investigator vouches for it. [It can still make a fork](thiefs-receipts-file-forks.md).
Marked epochs never had the bug, as `TestAThiefsLaterReceiptsFileMakesNoRivalValid` shows.

**How it showed.** A host saves a batch after its memory was copied. The thief gets a rival of it onto one honest server that has missed it, and three liars serve that too. He then saves a batch or an epoch that
follows the rival, and leaves those receipts on the host. Without a file the rebuild reports a fork. With his, it returns his entries as valid, and exports the host's apart as `inserted`. The verdict is `damaged`.
It takes no new disk. What was saved before the theft is not affected.

**Cause.** The file stands for all that it descends from (R21), because an honest host saves in order. A thief need not, and the file is taken from the very host that he had.

With [a stale receipt](stale-receipt-overrules.md) he can even have the file name his rival itself, or a batch that no server shows, whose numbers then make the host's next epoch an insertion.

**What failed.** A file that settles nothing was built once before, and left out. The host's true file then brought nothing back, so a thief could keep from being valid all that the host saves beside his rivals.
No rule tells the two files apart. So to give a file counted as the investigator's word that it is the host's own, and a finding said when only the file had decided.
That was no fix: the guide to a breach takes the file from the very host that was broken into, to learn whether its tail was cut off.

**Fix.** Those two uses are now separate. Unmarked receipts still show a truncation. What they name is one more branch of a fork, so it keeps its rivals from being valid and wins nothing.
No file makes an heir for an unmarked epoch, since a thief can save even a marked epoch that descends from his rival. `--trust-receipts` is the investigator's word, and gives the old rules.
Evidence records whether it was given. That of earlier releases counts as trusting, as its specification said, and keeps its verdict. Both verifiers and the vectors changed.

**Cost.** Whoever has the host's true file must add the flag to settle a fork. Earlier releases cannot verify new evidence that has an untrusted file.

These were considered, and not built.

| | why not |
|---|---|
| Servers refuse a batch that does not follow the one which they hold. | The thief gives them none at the position before it. To wait for that would stop every server that has missed a batch. |
| Believe only the batch that the file names. | A stale receipt lets him name his rival. And the true file would no longer settle anything before its batch. |
| Seven servers attest, now and then, that they hold the whole chain and no rival. | A rival opens only if four servers serve it, so one of the seven would have to be the thief's liar. He would refuse. |

Joining an honest copy of the file, from that batch on, [keeps his rival from being valid](joined-receipts-files.md).

**Tests.** `TestWithoutAgreementAThiefsReceiptsFileDoesNotChooseHisRival`, `TestWithoutAgreementAThiefsLaterReceiptsFileDoesNotChooseHisRival` and `TestWithoutAgreementAThiefsFileDoesNotChooseAgainstACheckpointThatIsAwaited`.
`TestNoCopyDisplacesWhatItsHostHasSaved` checks over random histories that no answer is wrong with any file that a host or two copies could leave.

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
