# A thief's receipts ended the search for the host's

Fixed.

**How it showed.** A thief has seven receipts for a rival of the host's checkpoint, of which [one is stale](bug-stale-receipt-overrules.md). The host has saved its own after an outage, and sealed those receipts some epochs later.
A rebuild returned the thief's entries as valid, and called the host's inserted.

**Cause.** The rebuild stopped looking ahead once any checkpoint of the epoch had receipts.

**Fix.** It looks for those of every checkpoint that opens and that a later one follows. A host seals them in its own chain, so the others can have none.

**Cost.** A window in which a thief has two unsaved epochs in a row, each on four servers, is read on to the end of the life.

**Test.** `TestAThiefsReceiptsDoNotEndTheSearchForTheHosts`, in `rebuild`.
