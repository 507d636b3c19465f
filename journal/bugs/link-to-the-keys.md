# A link in a log's folder put the host's keys into its stream

Fixed.

**How it showed.** Whoever may write in that folder linked the log's name to the identity's files, and the emitter sealed them.

**Cause.** The follower opened whatever a link led to.

**Fix.** The follower opens files in one place, which checks the open file and not its name. It refuses one whose path or inode is that of a file under the identity or the spool, and anything in `/proc`. The stream gets an `unreadable` note.

**Cost.** A log cannot be kept in either folder. Links to other files have [a rule of their own](link-to-another-file.md).

**Test.** `TestALinkInALogsFolderCannotPutTheHostsKeysIntoItsStream` and `TestNoNameLeadsAFollowerToTheHostsOwnFiles`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
