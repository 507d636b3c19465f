# No alert fired for an emitter that waited for an enrollment

Fixed.

**How it showed.** An enrollment ended during an outage, with 1,000 entries in the spool. `EntriesUnsaved` cleared, and no other alert of the emitter fired.

**Cause.** The gauges came from the emitter that had been closed, which no longer counts its spool. No metric said that it waited.

**Fix.** The age of what a closed emitter has left unsaved goes on growing until the next save. The gauge `awaits_enrollment` is there from the start, and `ShardWitnessNotEnrolled` fires on it after five minutes.

**Cost.** A new host that stays without an enrollment for that long raises the alert too.

**Test.** `TestTheMetricsOfAWaitingEmitterShowWhatItHasNotSaved`, and `alerts_test.yml`.

**Found by** an independent tester.
