# Marked epochs

**Part.** The protocol.

**Subject.** How a rebuild learns that a record was agreed, and how an old cluster gets there.

**Status.** Partly replaced by [only-with-agreement.md](only-with-agreement.md).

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
| have **his entries returned as valid**, by leaving his own receipts file on the host. The finding says that the file has decided. It can also withhold the last epoch from before the theft. So [rebuild without it](../docs/investigating.md). | The host saves A, and the file is its own. The thief has B on one honest server. | The host saves B, and dies. The thief has A on one honest server, saves a batch after it, and leaves that file. | [Fixed since](bugs/thiefs-receipts-file.md): `TestWithoutAgreementAThiefsReceiptsFileDoesNotChooseHisRival` |
| have **his entries returned as valid** while all four honest holders are away. The verdict is `incomplete`. | The liars and one honest server serve the thief's B. | There is no thief. The host has saved B on those four, and the other six are destroyed. | `TestWithoutAgreementAThiefsEpochPassesWhileEveryHonestHolderOfTheHostsIsAway` |
| have **his batch returned as valid** after a crash, while one holder of the next epoch is away. The verdict is `incomplete` or `damaged`. | He adds a batch to the epoch that crashed. The liars deny the host's next checkpoint. | The batch is the host's, from before the theft, which must be valid. The liars show a thief's checkpoint. | `TestWithoutAgreementAThiefsBatchPassesWhileTheEpochAfterACrashIsAwaited` |
| have **that batch become valid** when the next epoch is purged. The whole stream is `damaged`, but a window can be `intact`. So keep evidence before a purge. | The batch is his, and the purge has deleted the host's rival. | The batch is the host's, and the purge has deleted a thief's flood. | [Fixed since](bugs/purge-makes-a-thiefs-batch-valid.md): `TestWithoutAgreementAPurgeDoesNotMakeAThiefsBatchValid` |
| leave a new disk no place for a saved batch, over about ten replacements. That server stays unsettled. | Of eleven batches at one position, the first was saved. | Another of the eleven was saved. | `TestAServerWithNoPlaceForASavedRecordStaysUnsettled` |
| **lose saved entries** with no liar, if he is also the host's relay. They are reported as `altered`. | He has copies with spoiled signatures stored, whose receipts the host counts. | The copies are the host's own batches. A receipt leaves the signature out. | [Fixed since](bugs/receipts-for-an-unsigned-copy.md): `TestWithoutAgreementAnEmitterCountsNoReceiptForAnUnsignedCopy` |

## The rules for unmarked epochs in full

[The protocol](../docs/protocol/unmarked.md) has the rules and their reasons. These are the details that it leaves out.

An unmarked rival may open, if it is from before the switch (R37). It is an insertion beside a marked checkpoint of its own epoch or the next that has sealed receipts, and after a marked batch that opens.
With at most three faults no two marked rivals open. Any contest that is left is decided by the rules for unmarked epochs.
By those, later never overrules earlier, receipts decide between two claims to one position, and all else is a *fork*, of which nothing is valid.

A thief chooses which version of the cluster file a checkpoint names. So receipts are judged by the highest version that the life has named so far, and keys that were
retired by then count for nothing. A rebuild of a window starts from the version of the first epoch that it reads. If any key has been retired since that version, it first reads
all earlier checkpoints, and begins with the life if one of them had left such a key behind.

An unmarked record ends no vote but its own, and excuses none in a refill. The threat model says what a thief can do to such epochs.

**Later never overrules earlier.** Where two epochs claim the same sequence numbers the lower one stands, and the
other's entries are an *insertion*, exported apart. Between two checkpoints for one epoch, or two different batches that
pass R19 at one position, seven receipts decide.

A checkpoint's receipts are sealed in the notes of its epoch or of a later one,
on any branch, and a rebuild reads on to the end of the life for them, whatever its window. A batch's come from the
emitter's receipts file. That names only the last batch that was saved, but a host saves in order, so it stands for all that this batch descends from. Where an earlier epoch
has rivals, a rebuild follows the checkpoints back from the file. The one that follows that epoch is its **heir**, if it has sealed receipts too, and names the last batch of the chain that was saved.
A thief can count a stale receipt (R36), so two checkpoints of one epoch may both have sealed receipts. The file then chooses the one that it names or descends from. It never
helps a checkpoint without sealed receipts in this way, since the file itself may be the thief's. Where several files are joined, no chain of batches counts from where
one of them names another batch, and none counts where two differ. To give a file is the investigator's word that it is the host's own, and a finding says when only the file has decided.

Without receipts the stream has a *fork*: both branches are exported apart and neither is
valid. A later epoch that starts inside a fork is one more branch of it, whatever receipts it has. So is one that starts in a hole just before a fork, since nothing stands at those numbers. A rival checkpoint is an insertion if it starts more than 2²⁰ numbers an epoch beyond the last that stands, since no host gets that far. Two headers over one ciphertext are not different batches: the header key alone can make such a
pair, and must not be able to spoil an earlier batch (P4).

There is one exception. A batch that takes numbers from a saved checkpoint of the very next epoch does not stand by coming first. Otherwise a copy of a host's memory could add to an epoch that ended in a crash, and
displace what the host has saved since. Nor does the checkpoint win. R9 shows only that the batch was not saved before the checkpoint was signed, and a thief with a stale receipt (R36) can have his
checkpoint saved beside the host's later batch. So the two are a fork, from the lower of their first numbers on. The checkpoint **overrules** the batch only if it is an heir, or if the batch fails R19 although no server that is away could supply it.
A batch that the receipts file stands for is never overruled, but a rival of it that nobody can supply takes no numbers from the checkpoint. That checkpoint may have no entries of its own, so a host seals the receipts of every checkpoint before it reports
a later entry as saved, and a rebuild reads on for these too. Whatever its window, a rebuild takes no entry of an epoch before it has looked for the next.

A rival that servers which are away could still supply may be the one that was saved. So what it would make a fork of is **withheld**: it is *unavailable*, and exported apart.
That is the rest of the epoch from a rival batch on, every checkpoint of an epoch in which one lacks receipts that may yet come, and any later epoch that starts among those numbers.
Liars can show any signed rival, so none of this may reach what was signed before a theft. A rival checkpoint comes after all of that. A batch counts against the others of its epoch only if its header has a good **stamp**.
That is a MAC over all the rest of the header, under a key from the batch ratchet, which the emitter erases once it has signed the batch. A rebuild checks it with the epoch secret, and needs no share for that.
A checkpoint that takes the numbers of earlier batches which have opened withholds nothing while its receipts are awaited, since those batches may be from before the theft.
The exception is a checkpoint that the receipts file names or descends from. It withholds the batches of the epoch before that take its numbers, on the investigator's word that the file is the host's own.
If the earlier batches have not opened, it withholds its epoch and has their numbers awaited. So does a saved checkpoint, while those numbers are awaited. A checkpoint that the receipts file chooses against withholds nothing.
Nor does an **orphan**: the epoch just before it has been accepted, seven ready servers have answered for both, and none of the checkpoints that they show of that epoch is its parent. A host saves in order, so it has reported nothing under that.
Every awaited rival, stamped or not, is reported as *unavailable* in every window that has not ended before its first number.

An audit sees no receipts, so it cannot tell an insertion from the saved branch of a fork. It calls both *disputed*, which is damage, and asks for a rebuild.

**R9 before the switch.** The first writer gets the receipt. A server refuses a rival for a position, a checkpoint that takes numbers from the nearest epoch before, and a record that runs
into the next checkpoint. It refuses a batch that it holds with another signature. Two sets of seven share an honest server, so two such rivals are not both saved. `internal/protocol/conflict` has the test, and says
why no promise rests on epochs that are further apart.

**R9 in an unmarked epoch.** Repair and the word of four can bring a record that was never agreed, since one honest holder and three liars make four. So a server signs nothing for an unmarked record while it has
a rival of it, as a record or as a vote. Its answer to a challenge (R36) then lists nothing of that epoch.

**R36 in an unmarked epoch. A receipt does not outlive its disk.** A server signs without R41, so it may sign for a batch that few others have, and then lose its disk.
A host therefore counts seven receipts only within 10 s of the item's first offer. For any other item, and for all that an earlier run has left, it **challenges** each server for a word on the epoch.
The word signs the challenge's nonce, and a digest of the fingerprints and signatures that it lists. Seven words, each to a challenge of the last 10 s, save the item. If four servers lack it, or too few
answer, it is offered again. A signer that has lost it since is still on probation, so four sound servers hold it.

So that challenges come back in time, the host keeps only as much open as its route carries in 8 s, and at most 1,024 challenges at a server. While saves take longer, its backlog grows.
A host that is frozen with its clocks can count a stale receipt. The switch ends both.

**R15 in an unmarked epoch.** Repair cannot tell a thief's rival from the true batch, so it keeps every signed candidate that four peers serve.
It checks the signature of each, since honest servers may hold an unsigned copy. Neither four peers that agree nor a signed batch that follows can stand in for that.
A peer's span counts as held only if the server's own chain leads from its last fingerprint back to its start, since a rival may lie below a hole.

A server can thus come to hold as much of one epoch as all the honest servers took: at most ten checkpoints, 81,920 batches and 160 MiB of ciphertext. Whoever reads an epoch allows for that,
and reads from its start, since all that a thief adds comes after what was signed before the theft. With new disks a position can get more than ten rivals. Repair leaves out
what it has no place for. That may have been saved, so it is no junk, and the stream stays unsettled (R24).

**R16 in an unmarked epoch.** A server may have signed for a rival on a disk that it has lost. So these offers wait for a **peer check**:

- all, from a start or a loss until six peers' lists have been read;
- those at positions that the lists reach, in a stream that has been unsettled since then;
- every checkpoint but a life's first, until the probation's comparison has settled its stream. The first lists cannot show a batch that an old receipt saves later (R36).

All nine peers are asked about such a **bid**. Each objects if it would refuse the bid itself (R9), or if it cannot read its disk. A bid passes as soon as six have no objection, so three liars can neither
stop nor delay it. It is put off once four object, or after ten seconds, and its host offers it again. No bid waits for the outcome of another stream's.

**Only the next epoch can fork E, the one that was open at a theft.** Before the switch, a thief can get seven receipts for a checkpoint of E+2 or later that takes old numbers. A rebuild
calls its entries an insertion, receipts or not. Nor can it become the checkpoint of a cut (R33). And no emitter reports such an epoch as saved, since it needs its own checkpoint of E+1 first.
