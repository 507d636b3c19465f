# Copies beside a log are sealed as new lines

Open.

**How it shows.** A dated backup is read again, a copy over an earlier copy yields half a line that nobody wrote, and an unpacked old log makes a restart repeat the live one.

**Cause.** The follower guesses from names, sizes and times which files are successors.

**What is left to try.** No fix has been built yet. A file that is seen under a rotated name while ours still has the log's name should never be one.

**Test.** `TestABackupBesideALogThatIsRotatedByDateIsNotReadAgain`, `TestACopyOverAnEarlierCopyMakesUpNoLine` and `TestUnpackingAnOldLogDoesNotMakeARestartReadTheLiveOneAgain`. Expected to fail.
