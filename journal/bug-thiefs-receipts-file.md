# A thief's receipts file makes his rival valid

Open.

**How it shows.** A host saves a batch after its memory was copied. The thief gets a rival of it onto one honest server that has missed it, and three liars serve that too. He then saves a batch or an epoch that
follows the rival, and leaves those receipts on the host. Without a file the rebuild reports a fork. With his, it returns his entries as valid, and exports the host's apart as `inserted`. The verdict is `damaged`.
It takes no new disk. What was saved before the theft is not affected.

**Cause.** The file stands for all that it descends from (R21), because an honest host saves in order. A thief need not, and the file is taken from the very host that he had.

**What was considered.** None of these was built.

| | why not |
|---|---|
| Servers refuse a batch that does not follow the one which they hold. | The thief gives them none at the position before it. To wait for that would stop every server that has missed a batch. |
| Believe only the batch that the file names. | No answer would be wrong. But the true file would no longer settle anything, so the thief could keep every saved batch from being valid. |
| The host leaves each batch's seven receipts with the servers. | That is [the fix that is left to try](bug-stale-receipt-overrules.md#what-is-left-to-try). |

Joining an honest copy of the file, from that batch on, [keeps his rival from being valid](bug-joined-receipts-files.md).

**Test.** `TestAThiefsReceiptsFileDoesNotMakeHisRivalValid`, marked as expected to fail.
