# Copies beside a log were sealed as new lines

Fixed.

**How it showed.** A dated backup was read again, a copy over an earlier copy yielded half a line that nobody wrote, and an unpacked old log made a restart repeat the live one.

**Cause.** The follower guessed from names, sizes and times which files were successors, and kept reading a copy as if it had a writer.

**Fix.** A file that is seen under a rotated name while the log keeps its own is never a successor. It is read only as the copy of a log that has been truncated, which is sealed as a note, and is closed at its end.

**Cost.** None. An old log that is unpacked with a new time while the emitter is down is known by the checksum in the gzip file beside it, and is passed over
(`TestAnOldLogThatIsUnpackedDuringAStopIsNotReadAgain`). Without such a file it looks like one that had the log's name, and is read again, with a finding.

**Test.** `TestABackupBesideALogThatIsRotatedByDateIsNotReadAgain`, `TestACopyOverAnEarlierCopyMakesUpNoLine`, `TestUnpackingAnOldLogDoesNotMakeARestartReadTheLiveOneAgain` and `TestEachFollowedFileHasAPosition`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
