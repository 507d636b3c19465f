# After new keys, the lines of a rotated log were passed over without a note

Fixed.

**How it showed.** A host got new keys while its log was written to and rotated. Those lines were never read, and the rebuild was intact.

**Found by** an independent tester.

**Cause.** Positions belong to a life. The mark of [a change of spool](new-spool-loses-positions.md) was set only within one.

**Fix.** The first start of each life after the first sets that mark, so each file and journal gets a `lost` note. The lines are not recovered.

**Option that lost.** Carrying the positions over. New keys follow a theft, a restore or damage, so the old spool is just what cannot be trusted.

**Cost.** A machine that was installed afresh has the note too. Nothing on it says what its last life had left unread.

**Test.** `TestPositionsThatStayInAnEarlierLifeAreNoted`.
