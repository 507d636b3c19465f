# A first start passed over a rotated file that it could not open, and said nothing

Fixed.

**Found by** the developer who fixed [a first start without the log](first-start-without-the-log.md). A tester who attacked that fix showed it.

**How it showed.** `app.log.1` could not be opened at the first start. It was never looked at again, whether the log was there or not, and the stream had no finding. Its writer might still have been adding to it.

**Cause.** The first start went on to the next file after an error. A later start seals a note in that case.

**Fix.** The first start seals a `lost` note too, and logs the file's name and the error. The file is still not read, even if it can be opened later, and the note has the time of that start.

**Cost.** A host whose old rotated files are closed to the emitter gets a `source` finding at its first start, even if nothing is ever added to them. The verdict stays the same.

**Test.** `TestARotatedFileThatTheFirstStartCannotOpenIsNoted`.
