# A copy of a running host's memory can spoil, on new disks, what that host saves next

Open.

**How it shows.** A host's memory is copied, and the host runs on and saves a batch. The thief gives a new disk that batch with a worthless signature, and the server is green without the true one.
Or he gives ten new disks a rival each, and no place is left for the saved batch. That server at least stays unsettled.

**The cause.** The thief has the ticket keys of every position that was still to come, in the open epoch and in those that were prepared. P4 does not cover what is sealed after a theft.

**What was tried.** Refusing a repeat with another signature ends the case in which the thief comes first. For a new disk, a server could check the signature of every batch within its peers' lists before
storing it. That was not built: it is a signature for each batch that a fleet resends to a returning server, some twelve million after 30 s away, and does nothing against signed rivals.
[The options against those](ticket-ratchet.md#the-options) were all found wanting. Revoking the life ends both.

**Tests.** `TestAThiefCannotStripTheSignatureOfWhatIsSavedAfterTheTheft` and `TestAServerWithNoPlaceForASavedRecordStaysUnsettled`, both marked as expected to fail.
