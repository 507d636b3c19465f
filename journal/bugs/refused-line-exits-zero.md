# `emit` exits with 0 after refusing a line of its input

Fixed.

**How it showed.** `emit <file && rm file` lost a line that was too long. Only the counts said so.

**Cause.** The exit code went only by what was accepted.

**Fix.** `emit` exits 65 if a line of standard input was too long, or was not base64 where it had to be. A line that SIGTERM interrupts is counted as before, and the exit code stays 0. Listeners do not change it, or any local user could.

**Cost.** A new exit code. Two cases of `TestEmitStdin`, and two tests that only needed a refusal, wanted 0 after such a refusal, and now want 65.

**Test.** `TestEmitDoesNotExitZeroWhenItRefusedALineOfItsInput`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
