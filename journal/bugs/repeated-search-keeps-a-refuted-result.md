# A repeated search said `intact` with no hit, over a saved match

Fixed.

**Found by** an independent tester.

**How it showed.** A host was reinstalled on a new machine, and its old machine sealed a matching line in an outage. `search --out` ran before the old machine had saved its spool.
The same command then still exited with 0 and no hit, while a fresh search gave the hit and `open`. `rebuild --all --out` stayed `intact` likewise. That breaks promises 80 and 122.

**Cause.** A host was done again only if its verdict was `retired` or `absent`. But `intact` can rest on an earlier life's retirement too, which any later epoch voids.

**Fix.** A result is kept only while its premises hold: the host has no life that the result did not know, and each retirement that it saw still stands at the same epoch.
Both commands check that in `fleet.Premises`, with the audit that they already made for purges. An unknown life is the same mistake: its machine may have sealed in the window, and saved later.

**Cost.** A host that was reinstalled between two runs is done again, even if its new life lies outside the window. So is, once, a host with several lives in an earlier release's search folder.

**Test.** `TestARepeatedRunKeepsNoResultThatRestsOnARefutedRetirement` in `test/operator`.
