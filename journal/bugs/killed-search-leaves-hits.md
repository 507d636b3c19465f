# A killed search left its hits in clear

Fixed.

**How it showed.** A search without `--out` was killed. Its temporary folder stayed, with the hits and the patterns.

**Cause.** Only the program itself removed that folder.

**Fix.** Hits that nobody has asked to keep are encrypted with a key that is only in memory, and the patterns are not written. To unlink the files at once would take a descriptor for each of 40,000 hosts. A killed search still leaves its folder, with the hosts' names, counts and blind spots.

**Tests.** `TestAKilledSearchLeavesNoHitInClear`.

**Found by** an independent tester.
