# A restart hid a silence that was longer than expected

Fixed.

**How it showed.** With `--expect http=20s`, a silence of 34 s with a restart in it had no finding.

**Cause.** Each start measured the silence anew.

**Fix.** A silence has a position in the spool. It is written at a clean stop, and whenever the silence has grown by half of what is expected, or by 30 s. So a kill, which is a finding itself, forgets no more than that.
The entry that ends the silence takes the position away in its own batch, so no kill leaves one that is out of date.

The time in which the emitter was down does not make a silence too long, or each reboot would raise an alarm before the senders are back. The note still reaches back to the last entry.

**Cost.** A small batch at each of those times, until the silence is reported.

**Test.** `TestWhatAnInputKnowsOutlivesARestartOrIsNoted` and `TestAStopMakesNoSilenceTooLongButItsNoteReachesAcross`.

**Found by** an independent tester.
