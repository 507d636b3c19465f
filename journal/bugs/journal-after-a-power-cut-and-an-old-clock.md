# After a power cut, a boot whose clock is behind can have its first journal records passed over

Fixed.

**Found by** the developer of [the fix for a journal after a power cut](journal-after-a-power-cut.md). A tester who attacked that fix showed it on the real programs.

**How it showed.** The real journald's files were put back to an earlier state, as a power cut does, and the next boot began one or two hours behind, as on a machine whose clock has no battery.
In 21 of 40 random schedules of such boots and ordinary ones, 2 to 41 records were in the journal and never in the stream. Each stream had a `lost` or a `dropped` note.

**Cause.** journald gives out the numbers of the lost end again. A record counts as read if neither its number nor its date is past the position's.

**Fix.** A position has a number for each boot of which anything was read. If it has none for the present boot, a start looks for that boot's first record in each series. Where that would pass for read, it seals `lost` and goes back to just before it.
The same 40 schedules then lost no record, and repeated none. On an ext4 that was shut down without a flush, 298 records stayed unread without the fix, and none with it.

A tester who attacked this fix found that it left out a series with no record of the present boot yet, as a user's is. If that user logged within seconds of the start, the reused numbers passed for read,
and 3 of 12 such schedules lost 5 to 18 records, with a note. So a series that ends before its position now goes back to its end at that start. None of 36 further schedules then lost a record, or repeated one.

**Cost.** The first start in each boot runs `journalctl` once more for each of the machine's series that it has read from: the system's, and one for each user.

**What that left.** Such records are still passed over, with a note, if the machine boots once more before the emitter starts, or if they are another machine's. Of any boot but the present one, a position cannot say that it was never read,
since it forgets old boots to make room. To take every unknown boot for unread would repeat whole boots, so that was not built. A position would have to keep the boot of each series' last record, which leaves room for fewer series.

**The rest of the fix.** [Each series now has a position of its own](../journal-files.md), with its last record of each of four boots. If the record at its number is gone or is another, the reading goes back to the last one that the position covers. That replaced the search for the present boot.

**Tests.** `TestAJournalOfAnotherBootLosesNoRecordToAPowerCutAndAnOldClock` and `TestNumbersThatAreGivenOutAgainHideNoRecord`.
