# Three cases of the tests of stale receipts would miss a host that counts them

Open.

**Kind.** The tests can miss a bug, or fail by chance.

**Effect.** With the check of freshness taken out of the host, both cases of `TestAReceiptFromADiskThatWasReplacedSinceDoesNotLoseASavedEntry` still pass, as does the case of four receipts in `TestARelayThatKeepsAReceiptDoesNotLoseASavedEntry`.

**Shown by.** No test can show it.

**Found by** an independent tester.

**Cause.** Servers now [wait for seven stores](frozen-host-before-the-switch.md) before they sign, so the host is never offered the unsafe save. Servers of earlier releases still offer it.

**What is left to try.** Have all servers of those cases sign at once. That has mended the other three, which fail on such a host.
