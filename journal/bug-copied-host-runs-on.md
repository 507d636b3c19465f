# A copy of a running host's memory can crowd out, on new disks, what that host saves next

Open.

**How it shows.** A host's memory is copied, and the host runs on and saves a batch. The thief gives ten new disks a signed rival each, and no place is left for the saved batch.
A server that has no place for it at least stays unsettled.

**The cause.** The thief has the header key and the ticket keys of every position that was still to come, in the open epoch and in those that were prepared. P4 does not cover what is sealed after a theft.

**What was tried.** With the same keys he could strip the batch of its signature, which [is fixed](bug-copied-host-strips-signatures.md). That does not help here, since the rivals are well signed.
[The options against those](ticket-ratchet.md#the-options) were all found wanting. Revoking the life ends the attack.

No rule of repair can fix it with bounded room: [eleven histories look alike](../docs/threat-model.md#a-thief-on-a-host) to the new disk. So the rivals would have to be kept out. Two ways were judged on paper, and neither is enough.

- A server could ask six peers before it stores anything at an old position, and not only before it signs. That keeps out every rival that comes after the save. But the thief can sign the checkpoints of any later epoch.
  He can pile up ten of those beforehand on three honest servers, while the liars and the other four say truly that they hold none, and spread them once the host has saved its own.
- A server could drop a rival that seven servers deny, to make room. That would pass the test below, in which no peer has the rivals. A thief whose liars serve them is not hindered by it at all.

What is left is unbounded room, with readers that page through a position, or an agreement among the servers that a rival will never be saved.
The eleven histories also differ once [servers keep the seven receipts of what was saved](bug-stale-receipt-overrules.md#what-is-left-to-try). So this is no proof that the bug cannot be fixed.

**Test.** `TestAServerWithNoPlaceForASavedRecordStaysUnsettled`, marked as expected to fail.
