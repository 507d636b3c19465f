# Another live log can be sealed under a followed log's name

Open.

**Effect.** A live log that nobody follows, and that is named as a rotation names a followed one's files, such as `web-2`, `web_8080` or `web.8080` beside `web`, is taken for one of those. Follow both to keep them apart.

**Breaks.** 72.

**Kind.** A verdict can mislead, or say less than it could.

**How it showed.** A line was added to `access_log_8080` after the first start, and was sealed as one of `access_log`.

**Found by** an independent tester.

**Cause.** Any digits after the log's name counted as a rotation's, and such a file is read from its end in case a writer still has it open.

**Attempt that failed.** For a while, a number of up to five digits after an underscore, or of two to five after a hyphen, did not count, unless it was a year or began with a zero.
An independent tester showed that this lost the lines of `app.log-10` and up, as logrotate's `dateformat -%H` names them. Those of a writer that went on with `app.log-13` after a first start were lost without a finding.
We had also wrongly held that the successors of a known file would still be found: after rotations to `-09` and `-10` in one stop, all of `-10` was left unread.
The rule was taken back, and `TestRotationsToAnHourOrACountLoseNoLine` guards those names.

**What is left.** All of it. Two histories look the same at a first start, if the file has been written to since `web` was made. In one, `web` was renamed to `web-2` under a writer that goes on with it. In the other, a second program has always written `web-2`.
Each write wipes out the time of a renaming. That is as true of `web-13` and `web_8080`, so no rule of names can tell them apart. We read the file, since a lost line is worse than one under a neighbour's name.

Not every case is in doubt. The test's other log is empty, and its time of change is that of its birth, so it was never renamed. The emitter does not yet use that.

**Shown by.** `TestAnotherLiveLogIsNotTakenForAFollowedOne`, in its cases `underscore`, `hyphen` and `named-as-a-count`.
