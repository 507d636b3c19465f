# A repeated search overwrote the last copy of its hits

Fixed.

**How it showed.** A search was `incomplete`, with hits. The weekly expiry ran, and the command was repeated, as advised. No file of the folder had the expired hit any more.

**Cause.** A new result took the place of the earlier one unless it had too few servers.

**Fix.** Unless the new hits begin with all the earlier ones, those are first written to `earlier/` as lines of JSON, and synced. The command, the report and the page say so.

**Tests.** `TestARepeatedSearchLosesNoHit`.

**Found by** an independent tester.
