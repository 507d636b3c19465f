# A thief's receipts file makes his rival valid

Open.

**How it shows.** A host saves a batch after its memory was copied. The thief gets a rival of it onto one honest server that has missed it, and three liars serve that too. He then saves a batch or an epoch that
follows the rival, and leaves those receipts on the host. Without a file the rebuild reports a fork. With his, it returns his entries as valid, and exports the host's apart as `inserted`. The verdict is `damaged`.
It takes no new disk. What was saved before the theft is not affected.

**Cause.** The file stands for all that it descends from (R21), because an honest host saves in order. A thief need not, and the file is taken from the very host that he had.

With [a stale receipt](bug-stale-receipt-overrules.md) he can even have the file name his rival itself, or a batch that no server shows, whose numbers then make the host's next epoch an insertion.

**What was tried.** A file that settles nothing was built: what it names counted as one more branch of a fork. That removed the wrong answer, over random histories and with every file that a host or two copies could leave.
But the host's true file then brought nothing back, so a thief could keep from being valid all that the host saves beside his rivals, and `TestACopysLargeRivalsDoNotSpoilWhatTheHostHasSaved` demands otherwise.
[No rule tells the two files apart](../docs/threat-model.md#a-thief-on-a-host) while a save takes one round. The change was left out.

So to give a file is the investigator's word that it is the host's own, and the guide says how to rebuild a host that a thief has had. A finding says when only the file has decided,
which `TestAFindingSaysThatTheReceiptsFileHasDecided` checks. Neither is a fix.

These were considered, and not built.

| | why not |
|---|---|
| Servers refuse a batch that does not follow the one which they hold. | The thief gives them none at the position before it. To wait for that would stop every server that has missed a batch. |
| Believe only the batch that the file names. | A stale receipt lets him name his rival. And the true file would no longer settle anything before its batch. |
| The host leaves each batch's seven receipts with the servers. | That is [the fix that is left to try](bug-stale-receipt-overrules.md#what-is-left-to-try). |

Joining an honest copy of the file, from that batch on, [keeps his rival from being valid](bug-joined-receipts-files.md).

**Tests.** `TestAThiefsReceiptsFileDoesNotMakeHisRivalValid`, `TestAThiefsLaterReceiptsFileDoesNotMakeHisRivalValid` and `TestAThiefsReceiptsFileDoesNotMakeASavedEpochAnInsertion`, marked as expected to fail.
`TestNoCopyDisplacesWhatItsHostHasSaved` checks over random histories that no answer is wrong without a file or with the host's own, and that a thief's file does not reach the past.
