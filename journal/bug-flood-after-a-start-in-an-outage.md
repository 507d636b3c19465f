# A flood can fill the buffer of a run that begins in an outage

Open.

**How it shows.** 30 s of a flood put 29 MiB of a buffer of 64 ahead of another input. Nothing is lost, but that input's entries wait behind it once the servers are back.

**Cause.** The [limit on a flood](bug-flood-in-an-outage.md) goes by what an input brought while its host was saving, and this run has saved nothing. A flood that was being saved before the outage passes for usual too.

**What is left to try.** No fix has been built. Taking the usual rate for zero would make a busy, honest input lose datagrams after each such start. The spool could keep each input's usual rate.

**Test.** `TestAFloodCannotFillTheBufferOfARunThatBeginsInAnOutage`. Expected to fail.
