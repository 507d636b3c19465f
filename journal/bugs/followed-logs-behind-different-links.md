# Two logs were confused if their paths reached one folder by different links

Fixed.

**How it showed.** With `--follow logs/web --follow link/web-2`, a line of `web-2` was in the stream twice, with no finding.

**Cause.** A name was left to another follower only if the two paths began with the same text.

**Fix.** The names are compared, and then the folders themselves, at each listing.

**Cost.** Two more calls of `stat` for each file whose name fits a followed log under another path.

**Test.** `TestLogsWhosePathsReachOneFolderByDifferentLinksAreReadOnce`.

**Found by** the developer of [the first fix](followed-log-taken-for-a-rotated-file.md).
