# A log can still come and go between two looks without a finding

Open. Part of it is fixed.

**Effect.** A new log that matches a pattern is lost without a finding if its folder is made, and the log is made and then removed or moved away, all between two looks.

**Breaks.** 10.

**Kind.** Lines can be lost before they are sealed.

**How it showed.** While the emitter was paused, a log was moved in and removed, was renamed within the pattern and compressed, or was made and compressed in a new folder.

**Found by** an independent tester.

**Cause.** Only a file that was made under a followed name began a visit, and a renaming within the pattern ended that without a successor. A new folder has no watch yet.

**Fix.** A file that is moved in begins a visit too, and a visit goes with its file to another followed name. A new folder with a newly compressed log gives a note.

**What is left.** `mkdir q; echo x >q/b.log; rm q/b.log` leaves the same empty folder, with the same times, as those steps with `b.tmp`, which is no log.
inotify reports nothing of a folder before it is watched, and a watch of a whole file system takes root.
But a new folder that has changed after its last entry was made shows that something was removed. A note for only those folders, as after a stop, is a fix that has not been tried. It would come for `b.tmp` too.

**Shown by.** `TestWhatComesAndGoesInAPauseIsNotedOnlyIfItHadLines`, whose case `removed-in-a-new-folder` shows what is left.
