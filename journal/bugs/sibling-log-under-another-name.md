# Another live log can pass for a followed one

Fixed.

**Fix.** A file that was never seen with the log's name is its own `source`, and its `sender` is `beside` and the log's source. A search of the log's source takes such entries too, which answers the objection below. A position keeps that fact in one more byte. Of the positions of earlier releases, those of files from before the first start count as never seen.

**Test.** `TestAnotherLiveLogIsNotTakenForAFollowedOne`, whose cases `named-as-a-count` and `rotated-to-a-count` get the same answer.

**What it did at 42feac1f.** The new lines of another log that is named like a rotated one, such as `web-2` beside `web`, are sealed with the followed log as their `source`. Only their `sender` names the true file.

**How it showed.** A line was added to `access_log_8080` after the first start, and was sealed as one of `access_log`.

**Found by** an independent tester.

**Cause.** Any digits after the log's name counted as a rotation's, and such a file is read from its end in case a writer still has it open.

**Attempt that failed.** For a while, a number of up to five digits after an underscore, or of two to five after a hyphen, did not count, unless it was a year or began with a zero.
An independent tester showed that this lost the lines of `app.log-10` and up, as logrotate's `dateformat -%H` names them. Those of a writer that went on with `app.log-13` after a first start were lost without a finding.
We had also wrongly held that the successors of a known file would still be found: after rotations to `-09` and `-10` in one stop, all of `-10` was left unread.
The rule was taken back, and `TestRotationsToAnHourOrACountLoseNoLine` guards those names.

**An earlier fix.** Two histories look the same at a first start, if the file has been written to since `web` was made. In one, `web` was renamed to `web-2` under a writer that goes on with it. In the other, a second program has always written `web-2`.
Each write wipes out the time of a renaming. That is as true of `web-13` and `web_8080`, so no rule of names can tell them apart. So the emitter still reads the file, and no longer claims that its lines are the log's:
each line from a file that does not have the log's name has that file as its `sender`, such as `file /var/log/web-2`. That is true in both histories.

**Options that lost.** With the file as its `source`, the last lines of a rotated log would be missed by whoever selects that log's source.
An empty file whose time of change is that of its birth seems never to have been renamed. But so does one that was renamed within a tick of the clock, and its lines would be lost.

**Cost.** Lines that are read after an ordinary rotation have a `sender` too.
