# A server whose log is not read stops repairing, and dies if the reader has gone

Fixed.

**Found by** an independent tester, who made faults from public reports about similar tools.

**How it showed.** Three servers whose standard error was a full pipe hung at the next cluster file, which is logged under a lock. They lacked 20,000 saved entries for two minutes, and one still passed `/readyz` after 35 s.
With the reader gone, a server died of SIGPIPE.

**Cause.** Only `emit` wrote its log through a queue.

**Fix.** `serve` and `relay` use that queue too. It drops what does not fit, and logs the number once the reader is back.

The record of reads (R13) could not simply join it: a burst would push lines out, and a kill would lose a line whose key share had been sent. So such a line is waited for until it is written, for up to two seconds.
If that fails, the read is refused, and so is each further one at once until the reader is back. A line that was not written covers no later read.

Our first fix let such a read go on, and narrowed promise 34 to say so, since seven stalled logs would otherwise stop every rebuild. But that stop is loud and ends when the logs are read again, and a read that left no record cannot be made good.

**Cost.** A server whose log has stalled or is closed is of no use to a rebuild. A line that is written late may name a read that was refused.

**Tests.** `TestAServerAndARelayGoOnWhateverBecomesOfTheirLogs` in `test`, `TestAServerThatCannotLogAReadOpensNoKeyShareAndGoesOnWriting` in `internal/server`, and those of the patient writer in `internal/cli/command`.
