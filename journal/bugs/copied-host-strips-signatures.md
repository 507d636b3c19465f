# A copy of a running host's memory strips the signatures of what that host saves next

Fixed.

**How it showed.** A host's memory was copied, and the host ran on and saved a batch. The thief gave a new disk that batch with a worthless signature, and the server was green without the true one.

With three liars he needed to offer a new disk nothing. He gave unsigned copies to the three servers that had missed the batch, each with another signed batch after it. Repair kept the unsigned
copy on that batch's word, and the liars saw to it that none of those got four honest holders. The next new disk then found no signature, and took the saved batch for junk.
After eight new disks, each put in when all were green, the rebuild ended before the batch.

**The cause.** The thief has the ticket keys of every position that was still to come. A server stored signatures that it had not checked, on a ticket or on a later batch's word.
A fingerprint leaves the signature out, so the copy compared equal with the true batch.

**The fix.** A server that fills in what may already be saved never stores a signature that it has not checked.

- It checks an offered batch that it does not hold, if the position needs the peers' word (R10, R16). That includes backfill. It decides under the stream's lock, so no loss can come between the decision and the entry.
- Repair checks every signature (R15). The code by which one batch vouched for another is gone.

The carrier's budget pays for the first kind of check, and repair's pacer for the second. A server that has missed a batch and does not know it can still be given an unsigned copy. It is not one of
the four honest holders, and nobody takes that copy from it.

**What it cost.** No format has changed. Live writes beyond what the peers list cost no more than before, except after a loss from the disk: until the server has read six lists, it checks them all.
Catching up costs one signature check for each batch, which is priced at 60 µs, where it cost one for each epoch.

| on five busy cores, one run each | before | after |
|---|---|---|
| 400 hosts, catching up after 25 s away (a trial of the first check alone) | 3.5 s | 6.9 s |
| 400 hosts, refilling an empty disk (a trial of both) | 3.1 s | 5.8 s |
| 4,000 hosts, three servers away for 6 s: catching up | 15.4 s | 10.9 s |
| The same: p99 meanwhile | 1.2 s | 1.7 s |

Other tests shared the cores in the last two rows, so those show only that the servers still catch up.

**At the design load the cost is severe.** These figures are estimates from that price. At 400,000 batches a second, 30 s away are twelve million signatures, or 720 core-seconds, and those that hosts
resend are checked on the way of live writes. Repair needs 24 cores only to keep pace with such a fleet. A refill takes 17 core-hours for each billion batches, and 90 days of that load are
3,100 billion. So an empty disk cannot be refilled there in any useful time. The fix is kept because the other choice loses a saved entry.

**What might make it cheaper.** A batch could vouch in repair if it leads to a tip that seven peers list. Four honest servers then hold the voucher too, and a refill would check one signature for each
closed epoch. That has been neither proved nor built.

**Tests.** `TestAThiefCannotStripTheSignatureOfWhatIsSavedAfterTheTheft` and `TestAServerThatFillsInRefusesAWorthlessSignature` fail without the first check.
`TestAThiefCannotHaveRepairDropWhatIsSavedAfterTheTheft` and `TestNoBatchVouchesForAnother` fail without the second.

**Found by** someone whom this entry did not record when it was written.
