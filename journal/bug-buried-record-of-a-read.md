# An investigator can bury the record of a read

Open.

**How it shows.** Each question for key shares adds a line to the server's log, even for a host that does not exist. By reading, journald then drops that unit's lines, and a true read leaves no trace. `--log-level warn` removes those lines too, which no test shows.

**Cause.** `response.admit` logs each part before anything is opened.

**What is left to try.** No fix has been built yet. Log at the first key share that is really opened, whatever the level, and lift journald's limit in the server's unit.

**Test.** `TestAnInvestigatorCannotBuryTheRecordOfARead`. Expected to fail.
