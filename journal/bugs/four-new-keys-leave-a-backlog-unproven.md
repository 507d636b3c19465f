# A relay's backlog cannot be proven once four of its signers have new keys

Open.

**Kind.** Saved entries can be lost.

**Effect.** After a site of four is destroyed, entries that only three servers and a relay's backlog still have do not come back if four of their seven signers get new keys before any absent server has stored that backlog.

**What to do.** Follow the runbook "A site was destroyed", which re-keys at most one server until the backlogs are stored. Four sites avoid this.

**Shown by.** `TestARelaysBacklogOutlastsFourOfItsSignersKeys`.

**Found by** an independent tester.

**Evidence.** It was shown on the programs. Four destroyed disks are beyond the margin. The relay now keeps those shares, and its metric shows them, but no server takes them.

**Cause.** Only three of the seven receipts are under keys that are in force. Two histories give a server exactly that:

1. Four servers were destroyed, and the three signers and the relay are honest.
2. Four servers were taken over one after another, and each got new keys. The three signers and the relay are now hostile, and have forged a rival of a saved batch with a stolen host.

In the second there were never more than three faults at once, so the share must not be stored. No rule that goes by receipts can mend this.

**What is left to try.** The batch could be agreed anew, as when a host puts it back. The relay would have to keep a fourth share and all ten tickets, decode the batch, and offer it in the host's place. That is a second way of sending, and was not built.
