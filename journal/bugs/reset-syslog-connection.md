# A syslog connection that was reset lost messages without a note

Fixed.

**How it showed.** During a long outage `logger -T` wrote thousands of messages, closed and exited 0. Minutes later its kernel gave up on what the emitter had not
taken. The rebuild had about 4,380 of 7,500 messages, and only a refusal of one for each connection, which read as the exact loss.

**Found by** a tester of the clients and connectors.

**Cause.** Any error of a read, other than the emitter's own close, was taken to show that the sender had no more.

**Fix.** Only an orderly end shows that. Any other gets a `dropped` note without a count. A reset before the first byte does not: load balancers probe ports in that way,
and a first byte is never pushed back. The messages themselves cannot be had, since plain syslog has no answers.

**Cost.** A sender that ends its connections with a reset, or whose machine goes away, gets the note although it may have had nothing more. Nothing tells the two apart.

**Test.** `TestASyslogConnectionThatIsResetIsNoted`.
