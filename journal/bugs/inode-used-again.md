# Without birth times, a rotated file that had an old file's inode was passed over with no finding

Fixed.

**Found by** a tester of the clients and connectors.

**How it showed.** On an ext4 with 128-byte inodes, Python's `RotatingFileHandler` rotated three times while the emitter was paused for 0.3 s. 22 of 33 lines were in the folder and not in the stream, and the rebuild was `intact` with no finding.

**Cause.** Such a file system does not say when a file was made, so the follower knew a file by its inode alone. Each rotation removed the oldest file, which was not open, and the next log got its inode and passed for it.

**Fix.** There, a file that is not open is known by its inode and its time together. The same trial then lost no line.

**Cost.** On such a file system, an old rotated file that is not open, and is touched or written to within a second of a rotation, is read from its start. A start has always done the same.

**Test.** `TestALogThatGetsAnOldInodeIsReadWithoutBirthTimes`.
