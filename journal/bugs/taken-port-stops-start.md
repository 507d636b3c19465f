# A port that is taken keeps the emitter from starting

Fixed.

**How it showed.** A local user took the port of one input while the emitter was down. Every start then failed, so no other input was read either.

**Cause.** Any input's error ended the start.

**Fix.** A listener whose address is in use, is not the machine's, or lacks its folder, is sealed as `unreadable` and tried again every second. `emit` waits for the port of `--metrics` too. An address that is malformed or forbidden still ends the start.

**Cost.** Some mistakes in a configuration now show in `/readyz` and the log, and no longer as a failed start.

**Test.** `TestAPortThatIsTakenDoesNotKeepTheOtherInputsFromStarting` and `TestAnEmitterIsReadyOnlyWhileItsInputsAreRead`.

**Found by** someone whom this entry did not record when it was written.
