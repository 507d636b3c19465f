# A full data folder does not free itself by moves while logs are waiting

Fixed.

**How it showed.** Over a quarter of the room for logs was in use, and another program took the rest of the disk. Nothing had moved to an empty `--disk` after 45 s, and the server refused writes.

**Cause.** Moves waited for overdue logs to be rewritten, and rewriting waited for room.

**Fix.** Background work waits for logs only while there is room above the reserve to rewrite one. That also frees a merge that had stopped with its unfinished file on the disk.

**Cost.** On a nearly full disk, moves and merges share it with rewriting.

**Test.** `TestAFullDataFolderFreesItselfByMovesAlthoughLogsAreWaiting` in `internal/server/store`.

**Found by** an independent tester.
