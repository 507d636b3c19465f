# Harmless changes of a folder can give findings

Fixed.

**Fix.** The search for traces and the judging of links' times are deleted. A file that the kernel has reported under a followed name, and that was never opened, has the cause `visited`. That finding says only so much, which is true of an empty file too. Every report now [states that it does not cover](../scope-of-files.md) what came and went between two looks, with each stop and each gap in the looking.

**Test.** `TestAnotherLiveLogIsNotTakenForAFollowedOne`, `TestWhatComesAndGoesInAPauseIsNotedOnlyIfTheKernelReportsLines` and `TestALinkThatKeepsItsInodeIsNotedOnlyIfItWasSeenAway`.

**What it did at 42feac1f.** There is a `cut` finding if, in one pause or stop, a log such as `web-2.log` begins and an empty `web.log` then gets its first line.
An empty file that comes and goes between two looks still gives `lost` under a path that was given, if it was moved, or if it was opened only for reading.
So does `chown -R` or `cp -al` over a followed link in a stop or pause, if names in its folder change too.

**How it showed.** While the emitter was paused, an empty lock came and went under a pattern, and `web-2.log` began just after the first line of `web.log`. 93b3c97c gives no finding for either.

**Found by** an independent tester.

**Cause.** The kernel's [report of a name](log-made-and-removed-unseen.md) does not say whether its file was written to. The [search for traces](rotation-out-of-sight.md) took `web-2.log` for a copy.

**An earlier fix.** The kernel also reports the writes in a pattern's folders. A file that was made, closed and removed without one gives no note, unless a second writer adds to it later.
A file that was made after the log's last change is no trace, since a copy comes before its truncation.

**Option that lost.** In the queue of the names, the writes of busy logs would crowd those out during any pause, and so cause notes themselves.

**Cost.** A second instance of inotify, and a report for each write in a pattern's folders. They are read ten times a second, up to 16,384 at once. Beyond that, every file counts as written to.

**What that left.** If `web-2.log` begins first in a stop, or in the same tick of the clock, the folder is just as if `web.log` had been copied there and emptied. Leaving out the note would hide that loss.
That does not hold for a pause, which the test uses. There a watch for writes would show whether `web.log` was written to before `web-2.log` was made. That fix has not been tried.

**A log that was moved away and back** counted as a file that was [moved in](log-moved-in-and-removed-unseen.md), and after its rotation no newly opened file accounted for that.
Following the renamings through the other name is not enough: inotify reports an exchange of two files as the same two moves, and the lines of the second would then be lost in silence.
So the emitter now looks where the file went in the end. If nothing has happened to that name since, and the file there is being read, there is no note.
