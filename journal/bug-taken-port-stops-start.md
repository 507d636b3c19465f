# A port that is taken keeps the emitter from starting

Open.

**How it shows.** A local user takes the port of one input while the emitter is down. Every start then fails, so no other input is read either.

**Cause.** Any input's error ends the start.

**What is left to try.** No fix has been built yet. Treat a failed listen as `unreadable`, and try again.

**Test.** `TestAPortThatIsTakenDoesNotKeepTheOtherInputsFromStarting`. Expected to fail.
