# A thief's batch is valid while the host's epoch after a crash is awaited

Open, for epochs that were stored before the switch to agreement. No rule can mend those, as the twin below shows. [Nothing more is written that way](../only-with-agreement.md).

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** In epochs from before the switch to agreement, a batch that a thief adds after a crash is returned as valid while three servers lie and a fourth is away. The verdict is never `intact`.

**What to do.** Rebuild again with all servers up.

**Breaks.** 2, 31.

**Shown by.** `TestWithoutAgreementAThiefsBatchPassesWhileTheEpochAfterACrashIsAwaited`.

**Evidence.** It was shown on scripted hosts. No run of the programs is on record.

This page once said that the bug was fixed, and its tests took the outcome for right. The rest of it is about unmarked epochs, and has the tests' earlier names.

**In detail.** If such a thief adds to an epoch that ended in a crash, three liars deny the host's next epoch, and one of its four honest holders is away, a rebuild without the host's receipts file returns the thief's batch as valid. The verdict is `incomplete` or `damaged`: rebuild again with all servers up. The host's receipts file withholds that batch. A thief's file can in the same way withhold the last epoch from before the theft, which a rebuild without the file returns.

**Found by** a developer, as the one history that [stamps](rival-valid-while-holders-are-away.md) do not settle.

**How it shows.** A host's memory is copied. The host crashes and saves its next epoch, on four honest servers and three liars. The thief adds a batch to the epoch before, at the same numbers. The liars serve that, and deny the host's epoch.
While one of the four is away, a rebuild returns the thief's entries as valid, and reports `unavailable` there. Once the server is back it reports the fork. What was saved before the theft is not affected.
The host's receipts file did not help meanwhile, and the rest of the host's epoch, or the link to the one after it, was called a gap.

**Cause.** Only its receipts let a checkpoint contest an earlier batch (R21). They are encrypted, and three key shares do not open them.

## What is fixed

**With the file.** A checkpoint that the file names or descends from, and whose receipts may yet come, is an *awaited heir*. A batch of the epoch before that takes its numbers is withheld, with the rest of its epoch.
The awaited heir wins nothing: both are `unavailable` until the receipts come, or the servers deny it.

**The gap.** The numbers of a checkpoint whose receipts may yet come, and the link through it, are `unavailable` and not a gap, with or without the file.
One case is left. If the thief's batch passes over some numbers, a rebuild without the file calls those a gap before it has read the next epoch. That host is `damaged` with all servers up too.

The specification and both verifiers changed. In the evidence, the byte that marks an heir has a third value.

### Cost

The file may be a thief's, and the checkpoint his own, at numbers from before the theft. While that is awaited, his file withholds those entries, back to the start of the epoch in which the theft took place.
Three liars can keep it awaited, if one honest server is away or has taken it. Nothing takes the place of those entries. They are exported apart, the finding says to rebuild without the file, and that returns them.
His checkpoints at those numbers are then no insertions, so the report can also name a fork there, with the verdict `damaged`.
Before this change no file could touch them. It was kept because it removes a wrong answer, and what it causes is a delay that the investigator can end at once.

The file's own receipts cannot tell the two cases apart. They are for a batch, and a server compares only a checkpoint with the epoch before (R9, R16). And a thief can have a later epoch saved, whatever it names as its parent.

## Why it is open without the file

In both of these histories server 0 is away, servers 1 to 3 show a checkpoint with three key shares, and servers 4 to 9 deny it. Servers 6 to 9 serve a batch of the epoch before, at its numbers.

| | the batch | the checkpoint | the liars |
|---|---|---|---|
| one | is the thief's, and server 6 took it | is the host's, saved on 0 to 3 and 7 to 9 | 7, 8 and 9 |
| its twin | is the host's from before the theft, saved on 1 to 3 and 6 to 9 | is the thief's, and has no honest receipt | 1, 2 and 3 |

The batch has a good stamp and good tags in both, so every answer is the same. To withhold it would let a thief and three liars keep the past from every rebuild while any server is away, and for good if one honest server has taken his checkpoint.
That breaks P4, and no investigator could end it. So the host would have to leave something more with the servers. None of these was built, for the reason that is given.

| | why not |
|---|---|
| The checkpoint proves that its maker had the host's state from before the batch. | A host that has crashed has only its disk (R5). The spool does not erase that state at each batch, so the thief has it too. |
| A batch is withheld unless receipts of its own are sealed. | No batch could then be reported before they are. That is the second round, which [was built and left out](thiefs-receipts-file.md#a-second-round-was-built-and-left-out): it doubled the room that an entry takes, and slow links never caught up. |
| The checkpoint's receipts are stored in the clear, so that one honest holder shows them. | This would work, but no record has a place for them. They come after the checkpoint is signed, a header has a fixed size, and a share is a part of a ciphertext. A new kind of record changes the offers, the relays, the spool, the store, repair and the evidence. |
| The next checkpoint carries them in the clear. | That leaves the servers' records alone. But after a crash no entry could be reported until a second checkpoint is saved, and that can be signed only once the receipts are in. It changes the checkpoint's format and the order of an emitter's start, also in an outage. |

**Withholding was built, and left out.** A batch was withheld if it ran into any checkpoint of the next epoch whose receipts could yet come. That took a few lines, and the test of this bug passed.
But `TestAThiefsFileAndAnAwaitedCheckpointReplaceNothingFromBeforeTheTheft` then failed: with no file, entries 4 to 6 from before the theft were withheld.

The twin needs only three faults. Let servers 0 to 2 be the liars, of which 0 is silent, and let server 3 be honest, and have taken the thief's checkpoint while it lacked the batch.
So that rule breaks promises 2 and 31 within the margin, for entries from before the break-in. This bug takes a fourth fault, concerns only what was sealed after the theft, and ends when that server is back.
`TestTheTwinOfAnAwaitedEpochAfterACrash` plays the answers of both histories. The ways in the table above would help only hosts of a new release, which can have agreement instead.

**Tests.** `TestTheReceiptsFileWithholdsAThiefsBatchWhileTheEpochAfterACrashIsAwaited` and `TestTheAwaitedEpochAfterACrashIsNotAGap` show the fixes, in `rebuild`.
`TestWithTheReceiptsFileNoCopyIsValidAtTheNumbersOfWhatIsAwaited` plays random histories with crashes, and 1,200 of them were played once.
`TestAThiefsFileAndAnAwaitedCheckpointReplaceNothingFromBeforeTheTheft` shows the cost.

**An independent tester checked the argument,** by reading. It is sound for unmarked epochs that are already stored. The quorums and the faults were checked, but the histories were not replayed on e74b3cf8. A test that plays both histories makes them from the same copy of the host, so its comparison of the two can hardly fail. Only its pinned outcomes test anything.
