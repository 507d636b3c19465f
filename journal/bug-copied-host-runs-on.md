# A copy of a running host's memory can crowd out, on new disks, what that host saves next

Open.

**How it shows.** A host's memory is copied, and the host runs on and saves a batch. The thief gives ten new disks a signed rival each, and no place is left for the saved batch.
A server that has no place for it at least stays unsettled.

**The cause.** The thief has the header key and the ticket keys of every position that was still to come, in the open epoch and in those that were prepared. P4 does not cover what is sealed after a theft.

**What was tried.** With the same keys he could strip the batch of its signature, which [is fixed](bug-copied-host-strips-signatures.md). That does not help here, since the rivals are well signed.
[The options against those](ticket-ratchet.md#the-options) were all found wanting. Revoking the life ends the attack.

**Test.** `TestAServerWithNoPlaceForASavedRecordStaysUnsettled`, marked as expected to fail.
