# Marked epochs

**Part.** The protocol.

**Subject.** How a rebuild learns that a record was agreed, and how an old cluster gets there.

## The problem

Agreement keeps rivals off honest servers. A rebuild may then ignore a rival that does not open, since one of the four servers that served the other record is honest.
But a rebuild cannot see whether the servers were agreeing when they stored a record. A first design replaced R21 for all data. A review showed a history in which that
returns a thief's entries as valid: one honest server has an old rival, three liars serve it, and one holder of the host's record is away. The old rules withhold both.

The same review found that agreement alone still lost saved entries. Servers agreed on a name, which covers the signature, but signed receipts for the fingerprint, which does not.
A thief with a copy of the host's memory and its relay spoiled each signature and made new tickets. The real emitter reported 1 to 20 as saved, and 1 to 5 came back.

## What says that a record was agreed

| Option | Outcome |
|---|---|
| The version of the cluster file that a checkpoint names | A thief names any, and old servers accept version 1,000. |
| A date in each server's settings, and a command that checks old stores | A rebuild sees neither. Lives with stored rivals would get worse answers than before. |
| A signed byte that old servers cannot parse | Chosen. An honest server holds a marked record only if it has the new release, and that stores one only by agreement. |

The byte comes last, in the encoding and in what the hash covers. So unmarked checkpoints keep their bytes and hashes, and whatever reads the enrollment at the front is untouched.

A thief can mark a checkpoint before the switch. If a server stored that without waiting, the mark would lie. So a server that does not know of the switch puts it off.

## A relay that hides the switch

The review's design had a hole here. A host marks once it has the new file, and a relay can keep that file from it. The host then writes unmarked epochs for ever, and the thief's spoiled signatures work again.

| Option | Outcome |
|---|---|
| After the switch, servers check the signature of each unmarked batch. | It costs a signature check for each batch of a fleet that is slow to follow, and the epochs stay unmarked for a rebuild. Not built. |
| A host distrusts receipts that name a higher version than its own. | It is a new rule for a thing that R30 does already. Not built. |
| The switch counts as a change of keys (R30). | Chosen. It is one line, and a host that lacks the file counts no receipt. |

The price is that a host of the old release stops saving at the switch. It could not have read the new file in any case, and it hangs up on whoever shows one.

## The filter

The old rules stay, and a filter runs before them. With no marks it does nothing, so old epochs get the old answers by construction.

The review's trial dropped a batch that runs into the next epoch only if that checkpoint had sealed receipts, and asked whether the *earlier* epoch was marked. That is the wrong way round: it is the later record that has to be agreed.
It also failed for a last epoch whose receipts are not sealed yet. So the rebuild now notes the next epoch's checkpoint if that is marked and opens, and the evidence carries it.
The field is left out unless something runs into it. So the evidence needed no new version, and a bundle of unmarked epochs has the bytes that it had.

The review's rule has no limit on the distance between rivals. Ours has one, in one direction. Before the switch a thief could store an unmarked epoch far ahead that starts at number 1.
A server compares an offer with the nearest epochs, so a marked epoch just after that one can be agreed although it takes the numbers of a saved batch. To rule that batch out while its holders are away would make the thief's entries valid.
So a record rules out earlier ones only in its own epoch and in the one before. It rules out later ones at any distance. That is safe because a host's saved chain has a checkpoint in the very next epoch, with which the servers did compare.

If two marked checkpoints of one epoch open, more than three servers have failed, and the filter takes neither for agreed.

Signed ends go through the filter too. The old rules forgot a thief's signed end when they withheld its branch. With the branch gone before that, the end would have called the tail `truncated`.

We also considered dropping the rivals while gathering, so that the verifiers need no filter. But a signed rival is the only proof that a host's keys were copied, and the evidence should keep it.

## Rivals from before the switch

A thief who copied a host before the switch can leave unmarked rivals on one honest server, also for epochs far ahead. With three liars they open, so the filter leaves them.
The old rules then let them fork or withhold marked epochs, for as long as the life lasted. They no longer can in three cases: a rival checkpoint of a marked epoch, a batch that runs into the next
epoch's marked checkpoint, and a checkpoint that takes the numbers of a marked batch. `rebuild/switch_test.go` has them.

The simplest rule would have the filter drop every unmarked rival. That is sound with three faults. But a thief and four servers could then replace the last unmarked epoch of any host, where they get
an insertion today. So a marked checkpoint beats a rival that opens only if it has sealed receipts, which takes seven. A host seals those before it reports a save.

One case stays. An unmarked epoch has a fork, the next is unmarked too, and the fork's numbers reach a marked epoch after that. Two histories give those records:

1. The host crashes in epoch 1, and saves epochs 2 and 3. The thief gives one honest server a long batch of epoch 1.
2. The host saves the long batch. The thief has epoch 2 signed, with one receipt that has outlived its disk, and repair spreads it. After the switch his marked epoch 3 is agreed, since servers compare it with epoch 2.

To call epoch 3 valid would put a thief's entries at saved numbers in the second. So it is part of the fork, and is exported apart.

## Checks

- 1,500 random histories had two thieves, three liars and up to three honest servers away. Each gave back all that the host had saved, and the same from its evidence. Without the filter the test fails within its first few histories.
- The random bundles on which the two verifiers are compared now include marked ones, with many rivals that do not open.

## What a thief can do to an unmarked epoch

In each row the two histories give a rebuild the same answers.

| He can, mostly with three liars, | One history | Another, with the same answers | Test |
|---|---|---|---|
| make a fork of a saved batch, or of up to two million entries after a crash. Both branches are exported apart, and the host's receipts file settles it. | The host saves A on four honest servers and the liars. They deny A, and serve the thief's B, which one honest server took. | The host saves B on those last four and the liars. They deny B, and serve the thief's A. | `TestWithoutAgreementALongRivalForksWhatAHostSavesInLaterEpochs` |
| have it withheld for as long as the liars are silent, or in a rebuild from four servers | The host saves A. The thief gives B to one honest server. | The host saves B on that server, on the three that are away, and on the liars. The thief has A, with one receipt that has outlived its disk. | `TestWithoutAgreementSilentLiarsWithholdWhatAHostSavesAfterATheft` |
| have **his entries returned as valid**, by leaving his own receipts file on the host. The finding says that the file has decided. It can also withhold the last epoch from before the theft. So [rebuild without it](../docs/investigating.md). | The host saves A, and the file is its own. The thief has B on one honest server. | The host saves B, and dies. The thief has A on one honest server, saves a batch after it, and leaves that file. | `TestWithoutAgreementAThiefsReceiptsFileChoosesHisRival` |
| have **his entries returned as valid** while all four honest holders are away. The verdict is `incomplete`. | The liars and one honest server serve the thief's B. | There is no thief. The host has saved B on those four, and the other six are destroyed. | `TestWithoutAgreementAThiefsEpochPassesWhileEveryHonestHolderOfTheHostsIsAway` |
| have **his batch returned as valid** after a crash, while one holder of the next epoch is away. The verdict is `incomplete` or `damaged`. | He adds a batch to the epoch that crashed. The liars deny the host's next checkpoint. | The batch is the host's, from before the theft, which must be valid. The liars show a thief's checkpoint. | `TestWithoutAgreementAThiefsBatchPassesWhileTheEpochAfterACrashIsAwaited` |
| have **that batch become valid** when the next epoch is purged. The whole stream is `damaged`, but a window can be `intact`. So keep evidence before a purge. | The batch is his, and the purge has deleted the host's rival. | The batch is the host's, and the purge has deleted a thief's flood. | `TestWithoutAgreementAPurgeLeavesAThiefsBatchUncontested` |
| leave a new disk no place for a saved batch, over about ten replacements. That server stays unsettled. | Of eleven batches at one position, the first was saved. | Another of the eleven was saved. | `TestAServerWithNoPlaceForASavedRecordStaysUnsettled` |
| **lose saved entries** with no liar, if he is also the host's relay. They are reported as `altered`. | He has copies with spoiled signatures stored, whose receipts the host counts. | The copies are the host's own batches. A receipt leaves the signature out. | `TestWithoutAgreementAnEmitterCountsReceiptsForUnsignedCopies` |
