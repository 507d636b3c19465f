# A leap of the clock by decades slows every save until a restart

Fixed.

**Found by** an independent tester.

**How it showed.** Four servers started with their clocks in 1970, which were then set right. Every save took about 270 ms in place of 20, until those servers restarted.

**Cause.** A forward leap of the wall clock ages echoes, in case the machine was suspended. It was counted in full, and a count keeps times in 32 bits, which last for 18 years. Every echo then looked expired, and each record was asked about.

**Fix.** One leap counts for at most a minute, which ends every echo already.

**Cost.** None.

**Test.** `TestALeapOfDecadesEndsEveryEchoAndUsesUpNoYears` in `internal/server/voting`.
