# A server whose log is not read stops repairing, and dies if the reader has gone

Fixed.

**Found by** an independent tester, who made faults from public reports about similar tools.

**How it showed.** Three servers whose standard error was a full pipe hung at the next cluster file, which is logged under a lock. They lacked 20,000 saved entries for two minutes, and one still passed `/readyz` after 35 s.
With the reader gone, a server died of SIGPIPE.

**Cause.** Only `emit` wrote its log through a queue.

**Fix.** `serve` and `relay` use that queue too. It drops what does not fit, and logs the number once the reader is back.

The record of reads (R13) could not simply join it: a burst would push lines out, and a kill would lose a line whose key share had been sent. So such a line is waited for until it is written, for up to two seconds.
After one such wait has failed, none waits until the reader is back. Refusing reads meanwhile would keep the record whole, but seven stalled logs would then stop every rebuild.

**Cost.** A read goes unrecorded, and is only counted, if the server's log has stalled with 1,024 messages waiting. It is not even counted if the reader has gone. Promise 34 says so.

**Tests.** `TestAServerAndARelayGoOnWhateverBecomesOfTheirLogs` in `test`, and those of the patient writer in `internal/cli/command`.
