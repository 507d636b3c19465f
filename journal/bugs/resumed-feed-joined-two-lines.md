# A feed that resumed into a file spoiled one entry

Fixed.

**Found by** an independent tester.

**How it showed.** A disk filled within a line. The next `tail --once --cursor DIR >> FILE` joined its first line to the fragment, and exited with 0. That entry was in no line that parses, against promise 135.

**Cause.** The writer assumed that it began at the start of a line.

**Fix.** If standard output is a file that does not end in a newline, it writes one first. A file that it may not read gets one anyway. With a cursor, a pipe gets whole lines in writes of up to 4 KiB, which a kill cannot tear.

**Cost.** The fragment stays, since the file is not ours to shorten. A longer line can still be torn in a pipe that outlives the tail.

**Test.** `TestAFeedThatResumesIntoAFileBeginsOnALineOfItsOwn`.

**Wrong guesses.** We thought of beginning with a newline after every kill. That would mostly give an empty line, which strict readers of JSON lines refuse.
