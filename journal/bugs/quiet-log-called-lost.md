# A quiet log got a false finding at an ordinary rotation

Fixed.

**How it showed.** A log that had no line between two rotations with `delaycompress` got a `lost` finding.

**Found by** an independent tester.

**Cause.** Any file that was removed before a later one had bytes was noted.

**Fix.** Only the head of the last look can be missed. An earlier file was seen rotated, is still read, and is noted when it is closed if it has a writer.

**Test.** `TestAPatternFollowsALogAsItsNameDoes`.
