# A port that was busy at one start renamed its input

Fixed.

**How it showed.** After one start that found `0.0.0.0:5514` in use, every later run sealed false `lost` and `not-configured` findings, and was never ready. With a named `--input-rate`, that start failed.

**Cause.** An input was named after its bound address, `[::]:5514`, and after the given one if it could not be bound. Host names differed in the same way.

**Fix.** A listener that has to wait takes the name that it will have once it is bound. Always using the given address would be simpler, but would rename the inputs of every existing spool. A spool that already has both names needs the wrong one retired once, as the log says.

**Cost.** None.

**Test.** `TestAListenerHasOneNameWhetherOrNotItsPortIsFree`.

**Found by** an independent tester.
