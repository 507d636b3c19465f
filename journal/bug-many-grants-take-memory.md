# Many stolen grants can take a server past its memory limit

Open.

**How it shows.** Four grants that asked all kinds of question about a thief's fragments took a server to 856 of its 512 MiB. Since [chapters are read in sections](bug-questions-take-memory.md)
they reach 379. But each further grant adds at least twelve reads, so with more of them there is still no bound. That was worked out, and not run.

**Cause.** Each grant has places of its own, and the index and the pieces that a read holds are not charged to its connection.

**What is left to try.** One bound for all grants would let stolen ones keep an honest rebuild from reading at all. A read should be charged for its section once the size is known,
so that the greediest grant loses connections. That has not been built. Revoking the grants ends the attack.

**Test.** `TestTheReadsOfManyGrantsFitIntoMemory`. Expected to fail.
