# `copytruncate` of a log that was empty can lose lines without a finding

Fixed for a stop. A start [seals `lost`](../continuity.md) for any log that has changed with none of its lines read.

**Fix.** In a pause, such a log is [a line that came and went between two looks](line-cut-off-unseen.md), and the report states the gap. The search for copies in other folders is deleted. It never read them, and their lines are still not read.

**Test.** `TestAnAbsenceIsAFindingOrAStatedGap`, whose cases `far-copy` and `others-archive` get the same answer.

**What it did at 42feac1f.** If a log is empty at a stop or a pause, and is then written to, copied and truncated, those lines can be lost without a finding. That takes a copy that is not named like the log, or is not in a folder nearby. Rotate by renaming, or keep `olddir` within or beside the log's folder.

**How it showed.** logrotate copied to `a.log20270109`, or from `/var/log/app` to `/var/log/archive/app`. A copy in `old/` was missed too if the log began again with all that had been read, or was first renamed in the same pause.

**Found by** an independent tester.

**Cause.** Only the copy shows such a truncation. The search for it wanted a separator before the date, went one folder far, and was made only if the same file had been empty.

**An earlier fix.** The search is made whenever the log has changed and at most 4 KiB of its present file were read. A copy has to begin with those. A date needs no separator, and a folder one step further is searched if it is named like the log's own.
To take any name with the log's stem, or any folder so far away, would take other logs' files for copies.

**Cost.** The folders nearby are searched after more gaps. A compressed backup of a small log that is made there in a gap gives `cut`.

**What that left.** These two histories leave the log with the same inode, bytes and times, and its folders as they were:

1. `x` is appended, the log is copied to `/backup/a.log.1` and truncated, and `y` is appended.
2. `y` is appended, and another program writes `x` to `/backup/a.log.1`.

A note for every empty log that has grown is a false alarm in plain use. We first refused that price, and now pay it.

**The argument was checked** by an independent tester, by reading. It is sound for a stop, but not for a pause, in which the kernel queues reports of writes and opens that it leaves out of account.
