# The loss of the site with four servers loses all that was saved while another site was down

Open. Four destroyed disks are [beyond the margin](../../docs/limits.md#beyond-the-margin), but it is a real loss, and no impossibility.

**Kind.** Saved entries can be lost.

**Effect.** If the site with four servers is destroyed, all that was saved while three other servers were down or behind is lost, unless its host still has it and runs again, or a relay that has kept running has it.

**What to do.** Use four sites, of 3, 3, 3 and 1 servers. After such a loss, keep the relays running, and follow [the runbook](../../docs/runbooks.md#a-site-was-destroyed).

**Shown by.** `TestWhatIsLostWithTheLargeSiteIsReportedAsDamage`.

**Breaks.** 3, if a destroyed server counts as a crashed one.

**Found by** an independent tester.

**Evidence.** It was shown on the programs. Three servers were down while 100 entries were saved, and four others then lost their disks. All 100 were gone, and the rebuild said `damaged`.

**Cause.** Seven receipts can include only three from outside one site. A host now [puts back what it still has](host-keeps-what-servers-have-lost.md), but it may never run again, and its spool drops saved batches to make room.

**What relays add.** A relay's backlog has the absent servers' shares, and [those now count](../backlogs-and-a-lost-site.md). Entries of direct hosts have none, and a backlog ends with its relay or its room.

**What was decided against,** for [its cost on the links](../backlogs-and-a-lost-site.md#why-absent-servers-shares-are-not-kept-on-other-servers). While a site is away, the servers of the third could each keep one of its shares too, before they sign.

*Wrong guess:* that this would let three servers read the entries, so that no fix is possible. Shares are ciphertext, of which a relay sees all. The checkpoint has the absent servers' key shares, wrapped to their keys.
So the six that are left would have six key shares and six shares, and three would still learn nothing.

It needs an offer, a stored record and a receipt for another server's share, and repair and rebuilds that ask for one. Each of those is a change of format. It was not built.
