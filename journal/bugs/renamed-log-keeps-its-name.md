# A log that was renamed within a pattern kept its old name

Fixed.

**How it showed.** After `a.log` became `b.log`, its entries named `a.log` for good. With `copytruncate`, 350 of 500 lines were missing although the copies had them.

**Found by** an independent tester.

**Cause.** A file kept its first owner, to which it was a left file without copies.

**Fix.** The owner passes the file on with its position, unless the new name is the old with a count or a date added. It spools the new position before it empties the old slot.

**Cost.** `web.log` to `web-2.log` is what a rotation does, and is taken for one. A kill between the two positions gives a needless `lost` note.

**Test.** `TestALogThatIsRenamedWithinAPatternGoesOnUnderItsNewName`.
