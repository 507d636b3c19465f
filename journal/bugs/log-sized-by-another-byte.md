# A log that was given its size by a last byte other than NUL was not read as it was filled

Fixed.

**How it showed.** A writer sized its log by writing a space at its end, and filled it through a mapping. Eight of nine lines were missing, mostly with a `cut` finding, but one run had none.

**Cause.** [Only NULs at the very end counted as padding](mapped-log-is-not-read.md).

**Fix.** A lone byte after four or more NULs is padding too, also where a later growth has left it behind. A newline counts as such a byte only after a KiB of NULs that are a line by themselves, or after 16 KiB.

**Options that lost.** To take any newline after four NULs for padding would hold back the last line of each program that logs a whole buffer.

**Cost.** A rotated file that ends in NULs and one more byte, without a newline, loses that byte as it does the NULs. A last line that ends in 16 KiB of NULs waits for the next.
A log that is sized by a newline is read again, with a `cut`, if it grows before it is full, or if a start finds under a KiB of room in it.

**Test.** `TestALogThatIsSizedByAnyByteIsReadAsItIsFilled`.

**Found by** an independent tester.
