# A log can still come and go between two looks without a finding

Limit. A running emitter without privilege cannot see a log that comes and goes in a new folder before that has a watch. In a stop it [is a finding](../continuity.md).

**What is done.** Every report now [states that it does not cover](../scope-of-files.md) what came and went between two looks, with each stop and each gap in the looking. The guesses from a new folder's times are deleted. The kernel's report of a file in a watched folder is still a finding, with the cause `visited`.

**Test.** `TestWhatComesAndGoesInAPauseIsNotedOnlyIfTheKernelReportsLines`.

**What it did at 42feac1f.** A new log that matches a pattern is lost without a finding if its folder is made, the log is made and then removed or moved away, all between two looks, and either that takes less than a tick of the clock or another file there is made or written to.

**How it showed.** While the emitter was paused, a log was moved in and removed, was renamed within the pattern and compressed, or was made and compressed in a new folder.

**Found by** an independent tester.

**Cause.** Only a file that was made under a followed name began a visit, and a renaming within the pattern ended that without a successor. A new folder has no watch yet.

**An earlier fix.** A file that is moved in begins a visit too, and a visit goes with its file to another followed name. A new folder with a newly compressed log gives a note.

A new folder also gives one if its last change is later than its birth and than the changes of all its files, since that change took a name away.
And the folders above are watched too, so a folder that comes and goes before it has a watch gives one. That loss had been silent as well.

**Cost.** Those notes also come for a file that was no log, and for a folder that was empty. A pattern takes a watch for each folder on its way.

**What that left.** `mkdir q; echo x >q/b.log; rm q/b.log; echo 1 >q/pid` leaves the same folder, with the same times, as `mkdir q; sleep 0.1; echo 1 >q/pid`. So does a removal within one tick of the folder's birth, or within 20 ms of another file's change.
The kernel reports nothing of a folder before it is watched, and a watch of a whole file system takes `CAP_SYS_ADMIN`. A note for every new folder would be a false alarm for every new container. We know of no fix without that privilege.

**The argument was checked** by an independent tester, by reading. It is sound only for an emitter without privilege. With `CAP_SYS_ADMIN` a fix is possible, and none has been built.
