# A server whose disk hung counted towards the margin of writes

Fixed.

**Found by** a tester of the operator's tools.

**How it showed.** With the file systems of four servers frozen, nothing was saved, and `status` said that writes go on if three more fail. With all ten frozen, `status --wait` passed. No server logged anything, and none of their alerts fired.

**Cause.** A write that blocks gives no error, and a server answers `status` from memory. Nothing measured a commit that had not ended.

**Fix.** A server looks once a second which commit waits for the disk. If it is the same at 20 more looks in a row, the server logs that, and reports what it does for a read-only file system: it is not ready, and its disk is full.
Both margins, `/readyz` and the alerts already go by those. A disk that is only slow ends its commits, and a process that is paused misses its looks, so neither is taken for a hang.

**A second find.** That fix saw only writes that hosts caused. An independent tester froze four idle servers, and `status --wait` passed 150 s later.
So a server now makes a small synced write about every 20 s, which is watched in the same way. `status --wait` has each server make one, and succeeds only once that has ended. `status` tells a hang from a full disk.

**What cannot be known.** A disk that has just stopped looks like a slow one. So `status` without `--wait` counts it for 20 s of a commit, or about 40 s on an idle server.

**Test.** `TestAServerWhoseDiskHangsCountsInNeitherMargin` and `TestAnIdleServerNoticesThatItsDiskHangs` in `internal/server`. `TestAServerWhoseDiskIsOnlySlowStaysInTheMargins` is its control.
