# A clean restart read old rotated files again

Fixed.

**How it showed.** With 200 logs whose rotated names matched the pattern too, a restart sealed up to 397 old files again, with `lost` findings.

**Found by** an independent tester.

**Cause.** The pattern waited a second for its members to find their files, and took the rest for new logs.

**Fix.** The positions reserve their files before any search begins, and until it has ended.

**Test.** `TestAFileWithAPositionIsHeldHoweverLongItsSearchTakes`.
