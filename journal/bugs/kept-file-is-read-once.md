# One wrong read of a kept file has it deleted

Fixed.

**How it showed.** A file was [kept after a long read fault](long-read-fault.md). When the disk came back, one read of it gave zeros and no error. The store deleted the file, and lost up to all that it had not copied.

**Cause.** A rewrite reads wrong bytes a second time before it deletes their file. Taking back a kept file did not.

**Fix.** It makes at least two passes, and goes on until one finds no new damage.

**Cost.** A kept file's indexes are read once more before it goes.

**Test.** `TestOneWrongReadOfAKeptFileDeletesNothing` in `internal/server/store`.

**Found by** someone whom this entry did not record when it was written.
