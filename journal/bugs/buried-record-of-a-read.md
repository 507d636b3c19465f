# An investigator could bury the record of a read

Fixed.

**How it showed.** Each question for key shares added a line to the server's log, even for a host that does not exist. By reading, journald then drops that unit's lines, and a true read leaves no trace. `--log-level warn` removed those lines too.

**Cause.** `response.admit` logged each part before anything was opened.

**Fix.** The line is written before the first key share that is really sent, whatever the level. True reads could still be repeated, so a grant gets at most 32 lines a minute
for one life. The last of them names all epochs, and covers the rest. The server's unit lifts journald's limit, which an honest rebuild of a fleet would pass too.

**Cost.** Beyond 31 reads of a life in a minute, the log no longer says which epochs were read. A grant for the whole fleet has [a second bound](fleets-grant-buries-a-read.md). This was not tried with a real journald.

**Test.** `TestAnInvestigatorCannotBuryTheRecordOfARead` and `TestRepeatedReadsAddFewLinesAndHideNoOtherRead`.

**Found by** someone whom this entry did not record when it was written.
