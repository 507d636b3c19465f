# A host was ready while its relays could save nothing

Fixed.

**How it showed.** With five servers stopped, a host's `/readyz` said ready for as long as the outage lasted. `TestEndpointsAndAlertsAgree` began to fail
when [the rules for a stall](../stalls.md) came in.

**Cause.** Any connection to a relay counted as a way to save, and a relay welcomes a host whatever the servers do. The test had passed only because a stalled host
used to hang up on its one relay now and then, and was unready for that moment.

**Fix.** Relays do not count while the host is trying the servers, or has fallen back on them. It is then ready only if it reaches seven.
The first version applied that to the timeout of `emit` too, so a host that was only slowed to its allowance could give up. It now bears on readiness alone.

**Cost.** A host that has stalled is unready for the moment in which it calls the servers. An idle host notices an outage only after its next heartbeat.

**Tests.** `TestEndpointsAndAlertsAgree` and `TestFailingRelaysBearOnReadinessAndNotOnTheTimeoutOfASlowedHost`.

**Found by** someone whom this entry did not record when it was written.
