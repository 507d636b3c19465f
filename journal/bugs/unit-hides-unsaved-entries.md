# The emitter's unit called a stop with unsaved entries a success

Fixed.

**How it showed.** By reading: an investigator stops the emitter of a host that is cut off, sees no failure, and revokes the host. What is in its spool can then never be saved.

**Cause.** The unit had `SuccessExitStatus=75`, and the guide had no check before the revocation.

**Fix.** That line is gone, and [the guide](../../docs/investigating.md) says to look at the unit's status first.

**Cost.** A stop during an outage leaves the unit shown as failed. It starts again as before.

**Test.** `TestSystemdAcceptsTheUnits` reads the unit. No test runs it under systemd.

**Found by** someone whom this entry did not record when it was written.
