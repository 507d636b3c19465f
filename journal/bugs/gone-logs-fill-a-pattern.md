# Logs that were gone used up a pattern's bound

Fixed.

**How it showed.** After 1,024 logs had been removed or archived, no new one was read.

**Found by** an independent tester.

**Cause.** The bound counted members, and a member stays for as long as it has a file open.

**Fix.** It counts the members whose names are there. Up to 1,024 others keep their files, and beyond that the ones that went first give them up.

**Cost.** An archived file that is given up gets a `lost` note, since nothing shows that it has no writer. A removed one without a writer gets none.

**Test.** `TestLogsThatAreGoneLeaveRoomInAPattern`.
