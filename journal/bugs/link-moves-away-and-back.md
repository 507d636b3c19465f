# A link that moved away and back during a stop hid a log

Fixed.

**How it showed.** A followed link led to another file and then back while the emitter was down. The lines of that file were not read, and there was no finding. A pause did the same.

**Found by** an independent tester.

**Cause.** A start found the same file under the name as before, and a position recorded nothing of the link itself.

**Fix.** A link cannot be changed, only replaced. So a log whose path has links gets a position with their times. If those differ after a stop or a late look, and the file is the same, there is a `lost` note.

**Options that lost.** A note for every replaced link would come with each deployment that links a new release to the same log. A search for the other file cannot find one that is far away or removed.

**Cost.** A link that is made anew with the same target while the emitter does not look gives that note too, since it leaves the same traces. The first start after an upgrade has no times to compare.

**Test.** `TestALinkThatMovesAwayAndBackUnseenIsNoted`.
