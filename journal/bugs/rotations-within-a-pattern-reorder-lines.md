# Some rotations within a pattern reordered a log's lines

Fixed.

**How it showed.** Under `*.log`, `latest.log` was moved to `previous.log` during a stop, and the lines came as 0, 2, 1. Release 93b3c97c kept that order, so this case was a regression.
After two rotations to dates they came as 0, 1, 3, 2, and that release reordered them too.

**Found by** an independent tester of the fixes for patterns.

**Cause.** A follower kept its old file only if the new name looked like a rotation's. A file between two rotations got a follower of its own, for which nothing waited.

**Fix.** Order no longer depends on names. Before a file's first line, its follower surveys the followed files of its folder, and of those to which its files have gone.
It waits for each older one, unless that shows no sign of a renaming, and either had its follower before this file was made or was written to later.

**Options that lost.** Waiting for all older files would put each new log behind any flood. Waiting only for those whose change time shows a renaming misses a writer that reopens its log late.
By our estimate, a survey by each follower would take a million calls when a thousand logs begin at once, and polling would add 25 ms for each. So surveys are shared, and a waiting follower is woken.

**Cost.** A new log can wait behind the backlog of an unrelated file that was renamed, or that came during the same stop. Ten seconds of that are a finding.
Files with equal birth times, and the lines that a first start finds in several files, have no known order, as before.

**Test.** `TestRotationsWithinAPatternKeepTheOrder`. Without the fix, 18 of its 20 cases failed.
