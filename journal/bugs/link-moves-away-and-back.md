# A link that moved away and back during a stop hid a log

Fixed.

**How it showed.** A followed link led to another file and then back while the emitter was down. The lines of that file were not read, and there was no finding. A pause did the same.

**Found by** an independent tester.

**Cause.** A start found the same file under the name as before, and a position recorded nothing of the link itself.

**Fix.** A link cannot be changed, only replaced. So a log whose path has links gets a position with their inodes and times. If the file is the same after a stop or a late look, there is a `lost` note for a link that is another one.
There is one too if both a link and the names in its folder have changed, since it may have been renamed away and back.

**Options that lost.** A note for every replaced link would come with each deployment that links a new release to the same log. A search for the other file cannot find one that is far away or removed.
The first fix went by the time of change alone, and an independent tester got a false `lost` from `chown -R` and from `cp -al`. Inode and birth alone would miss a link that is renamed back.

**Cost.** A link that is made anew with the same target while the emitter does not look gives that note too, since it leaves the same traces.
So does a new owner of a link if names in its folder have changed in the same stop or pause, or, after a crash, since the links were last recorded. The first start after an upgrade has no times to compare.

**Test.** `TestALinkThatMovesAwayAndBackIsNotedOrInAStatedAbsence` and `TestALinkThatKeepsItsInodeIsNotedOnlyIfItWasSeenAway`.

**Later.** This guess was wrong in a history that looks the same, and [is deleted](../scope-of-files.md). That left a silent loss, so a start again [notes a link that was replaced](../continuity.md). A link that the kernel reports as replaced is still a finding.
