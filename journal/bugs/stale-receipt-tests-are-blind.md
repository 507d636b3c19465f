# Three cases of the tests of stale receipts would have missed a host that counts them

Fixed.

**Found by** an independent tester.

**How it showed.** With the check of freshness taken out of the host, both cases of `TestAReceiptFromADiskThatWasReplacedSinceDoesNotLoseASavedEntry` still passed, as did the case of four receipts in `TestARelayThatKeepsAReceiptDoesNotLoseASavedEntry`.

**Cause.** Servers now [wait for seven stores](frozen-host-before-the-switch.md) before they sign, so the host was never offered the unsafe save. Servers of earlier releases still offer it.

**Fix.** In those cases all ten servers refuse echo links, as those of e74b3cf8 do. Each then signs as soon as it has stored a record.
Puppets would not do, since they keep nothing, and these cases need real disks that can be replaced and read.

**Tests.** With the edit of the planted bug `stale-receipt-counted`, all six cases of the three tests now report the lost entry. Without it they pass.
