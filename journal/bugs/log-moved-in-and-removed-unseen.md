# A log can still come and go between two looks without a finding

Open.

**Effect.** A new log that matches a pattern is lost without a finding if, between two looks, it is moved in and removed, is renamed within the pattern and compressed, or is made and compressed in a new folder.

**Breaks.** 10.

**Kind.** Lines can be lost before they are sealed.

**How it showed.** Each was done while the emitter was paused for a second.

**Found by** an independent tester.

**Cause.** Only a file that is made under a followed name begins a visit, and a renaming within the pattern ends that without a successor. A new folder has no watch yet. No fix has been tried.

**Shown by.** `TestWhatComesAndGoesInAPauseIsNotedOnlyIfItHadLines`, for the first case.
