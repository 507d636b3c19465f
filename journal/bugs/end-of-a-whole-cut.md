# Three liars could make the cut of a whole life name too low an end

Fixed.

**How it showed.** If one honest signer lacked the last entries of a life, three liars made its number the end. A rebuild then reported only the lower numbers as
expired, and said nothing at all of a window above them.

**Cause.** The end is the fourth highest of the signers' numbers, since to demand identical ones would give liars a veto. It was then taken for exact.

**Fix.** One of the seven signers holds the last saved entry, so the end can be too low only if a signer names a higher one. The cut says so then, and a rebuild reports
every later number as expired too. The true end cannot be named: with the numbers 1, 1, 1, 100, 107, 107, 107, the liars may be the first three or the last three. `hosts` shows the lower number with "or later".

**Cost.** A cut has one more byte. A liar can have the second finding added to any life that is cut whole.

**Tests.** `TestTheCutOfAWholeLifeSaysIfItsEndMayBeTooLow`, `TestAWholeCutWithAnUnsureEndAccountsForAllLaterNumbers` and `TestACensusSaysThatTheEndOfAWholeCutIsUnsure`.

**Found by** someone whom this entry did not record when it was written.
