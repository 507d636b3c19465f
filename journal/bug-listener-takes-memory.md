# A local user can make `emit` hold hundreds of MiB for each listener

Open.

**How it shows.** With a large unfinished message on each of 256 connections, `emit` holds 300 MiB.

**Cause.** Each connection's buffer may grow to hold the largest entry, and beyond.

**What is left to try.** No fix has been built yet. Cap the buffer at the entry's limit, and let only a few connections hold a large one.

**Test.** `TestUnfinishedMessagesCannotTakeHundredsOfMiB`. Expected to fail.
