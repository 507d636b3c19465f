# The acceptance of a lost idle epoch is deleted

Fixed.

**How it showed.** All ten servers lost an object with an epoch in which the host wrote nothing. `lost-entries` named the entry after it, which was held. The servers removed the accepted line within seconds, and after a restart they were out of the margin again.

**Cause.** [A line whose entries are held is spent](old-acceptance-hides-a-second-loss.md), and this one's always were.

**Fix.** No line is removed while it covers something that is awaited. That alone would have let the line hide a later loss of the entry that it named. So an epoch without entries is now listed as an empty range, such as `2-1`. Lines of the old form still cover it.

**Test.** `TestTheAcceptanceOfAnEpochWithoutEntriesOutlastsARestart` in `internal/server`.

**Found by** an independent tester.
