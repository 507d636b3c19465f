# A first start without the log did not read what was added to its rotated files

Fixed.

**Found by** a tester of the inputs.

**How it showed.** `app.log` had been renamed to `app.log.1` before the first start, and its writer had not opened it anew. What that wrote from then on was never read. The log was `unreadable` while its name was free, and after that nothing was noted. It was the same if the log was there and could not be opened.

**Cause.** A first start keeps the files that were made before the log, from their ends. With no log there was no time to compare with, and it kept none.

**Fix.** It then keeps those that were made before the start, or before the log that it cannot open. A rotated file that cannot be opened at that start is passed over, [with a note](rotated-file-passed-over-at-the-first-start.md).

**Cost.** None.

**Test.** `TestAFirstStartWithoutTheLogKeepsItsRotatedFilesOpen`.
