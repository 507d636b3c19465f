# Before the switch to agreement, a frozen host could count stale receipts

Fixed, once every server has this release. A server signs for an unmarked record, or lists it in a word, only when seven have stored it (R41).

**Found by** a review of [the same bug in marked epochs](frozen-host-counts-stale-receipts.md). Only a test of the servers' side has shown it.

**Cause.** Without agreement a server signed as soon as it had stored a batch. Four honest servers sign, the network keeps repair from spreading the batch, and one of the four disks is replaced.
All servers are whole again, with the batch on three. The host thaws, and three liars give it the other receipts. No rule for the host can tell.
The words of R36 had the same flaw, since a host can be frozen while it collects those.

**Fix.** Every receipt now waits until its record is secured, also after a peer check. A server already echoed what it had stored without agreement. It now adds that it is stored, and counts its peers' words as for a marked record.
A word for an unmarked epoch lists only what the server remembers as secured. It forgets that at a start, and hosts of every release then offer the record again, which has the peers asked. No message changed.

A peer of release e74b3cf8 has no echoes, and to wait for it would stop writes during an upgrade. So a peer that refuses an echo link counts as storing everything, but only for offers from before the switch.
A liar gains nothing by posing as one, since he could say "stored" anyway.

**A mistake on the way.** With such peers a record can be secured before six have echoed it. The sixth echo then handed the ledger a ballot that was gone, and the server panicked. A rolling upgrade of the real programs showed that.

**Cost.** Before the switch, a save takes one more crossing between sites, and servers must reach each other, as they must after it.
Peers of 73d2b7d9 and 93b3c97c do not say by themselves that an unmarked record is stored. While they are needed they have to be asked, which takes a quarter of a second more. So a cluster of those releases should switch first.

**Servers of an earlier release keep the bug until they are upgraded.** With four of those, only old code signs. New code could act only in the replaced disk's probation, which sees the same in two histories:

1. A host offers a batch to servers 1 to 3 only, and dies. Disk 0 is replaced.
2. Servers 0 to 3 sign for a batch, and the host is frozen. Disk 0 is replaced.

If the probation ends, the second loses the entry. If it does not, no new disk is ever whole after the first, since not even a revocation reaches a frozen host.

**Tests.** `TestAFrozenHostsUnmarkedReceiptsDoNotOutliveTheirDisks` and `TestAWordListsAnUnmarkedBatchOnlyOnceSevenHaveStoredIt` fail without the fix.
`TestServersWithoutEchoesHoldUpNoReceiptBeforeTheSwitch` and `TestAServerWithoutEchoesCountsForNothingAfterTheSwitch` are about earlier releases. The simulator now holds unmarked receipts to R41 too.
