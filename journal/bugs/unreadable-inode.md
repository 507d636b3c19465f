# One unreadable inode keeps a store from opening

Fixed.

**How it showed.** With one log or segment that gave EIO, EUCLEAN or EBADMSG on every call, the server did not start.

**Cause.** A start failed on any error but a missing name, and did not know the last two for damage.

**Fix.** Such a file counts as gone, and is left where it is. A segment is taken in again as soon as it can be read, and a log at the next start. A file system that has turned read-only is [still refused](read-only-file-system.md).

**Cost.** None.

**Test.** `TestOneUnreadableFileDoesNotKeepAStoreFromOpening` in `internal/server/store`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
