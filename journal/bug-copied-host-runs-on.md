# A copy of a running host's memory can spoil, on new disks, what that host saves next

Open.

**How it shows.** A host's memory is copied, and the host runs on and saves a batch. The thief gives a new disk that batch with a worthless signature, and the server is green without the true one.
Or he gives ten new disks a rival each, and no place is left for the saved batch. That server at least stays unsettled.

With three liars he need offer a new disk nothing. He gives unsigned copies to the three servers that missed the batch, each with another signed batch after it. Repair keeps the unsigned
copy on that batch's word, and the liars see to it that none of those gets four honest holders. The next new disk then finds no signature, and takes the saved batch for junk.
After eight new disks, each put in when all were green, the rebuild ends before the batch.

**The cause.** The thief has the ticket keys of every position that was still to come, in the open epoch and in those that were prepared. P4 does not cover what is sealed after a theft.

**What was tried.** Refusing a repeat with another signature ends the case in which the thief comes first. Two more changes were built, and measured with 400 hosts on five busy cores, one run each.

| | the two tests of stripped signatures | catching up, before and after |
|---|---|---|
| A server checks the signature of every offer that would need a peer check (R16), backfill included. | The first passes. The second still loses the batch. | 3.5 s and 6.9 s, after 25 s away |
| Repair also checks every signature, and lets no batch vouch for another. | Both pass. | 3.1 s and 5.8 s, for an empty disk |

Neither was kept. The first is not enough. With the second a refill takes a signature for each batch of 90 days, and at 400,000 batches a second it would need some twenty cores only to keep pace with
the fleet. No disk could then be replaced at the load that the system is sized for.

Both changes were built again, with the vouching deleted and the checks priced. `TestADecoyDoesNotHideASignedRivalFromThePeerCheck` then fails in its set-up, which waits for
repair to spread an unsigned decoy. No server that checks every signature can do that, so the fix needs that test to plant its decoy, and the two tests of vouching to go or be reversed.

**What is left to try.** Keep the first change, and let a batch vouch in repair only if it leads to a tip that seven peers list. Four honest servers then hold the voucher too, so it lasts as long as
the batch does, and a refill checks one signature for each closed epoch as it does now. The first change still costs some twelve million signatures after 30 s away, on the way of live writes, and has not been measured on a fleet.

None of this helps against signed rivals. [The options against those](ticket-ratchet.md#the-options) were all found wanting. Revoking the life ends both.

**Tests.** `TestAThiefCannotStripTheSignatureOfWhatIsSavedAfterTheTheft`, `TestAThiefCannotHaveRepairDropWhatIsSavedAfterTheTheft` and `TestAServerWithNoPlaceForASavedRecordStaysUnsettled`, all marked as expected to fail.
