# A new data disk fills up with the server's own bucket

Fixed.

**How it showed.** A server with `--remote` got an empty data folder. It downloaded its objects, appended them to its log and uploaded them again, and refused writes at over half of the looks meanwhile.

**Cause.** A start chooses its log numbers above those on its disks, but does not wait for the bucket. The objects' numbers were then those of logs to come, so they could not be indexed where they lay. Taking back also went on until the store was full.

**Fix.** When the store finds a stray with a higher number, it begins a new log beyond that. This also covers a disk that is mounted late. Taking back now waits for moves, as repair does.

**Cost.** None.

**Test.** `TestObjectsThatANewDataFolderFindsLateAreIndexedWhereTheyLie` in `internal/server/store`.

**Found by** an independent tester.
