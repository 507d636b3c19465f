# A long journal message could hide from grep

Fixed.

**Found by** a reading of the journal's reader.

**Cause.** The escape of a control character takes six bytes. A message that was padded with over 170 kB of them fitted into an entry only as an array of numbers, which no search finds.

**Fix.** The array now has a readable copy, with one space for each run of control characters. Where even that has no room, a `dropped` note is sealed before the entry.

**Test.** `TestPaddingCannotHideAMessageFromGrep`.
