# A segment that is put back leaves the ledger stale, and a rival gets a receipt

Fixed.

**How it showed.** A segment was moved away for some seconds, and put back. The server was ready, had all its files, and gave a receipt to a rival of a batch in that segment.

**The cause.** The store took the segment in without telling anyone. The ledger went on by the outlines that it had read meanwhile, and by its note of each stream's highest epoch.

**The fix.** The store reports the return as it reports a loss. The ledger then forgets what it has loaded, and raises its note of the highest epoch.

**What it cost.** The server compares everything with its peers once more, and has its receipts checked by them until it has read their lists.

**Test.** `TestASegmentThatIsPutBackKeepsItsPositions`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
