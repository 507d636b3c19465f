# `emit` exits with 0 after refusing a line of its input

Open.

**How it shows.** `emit <file && rm file` loses a line that was too long. Only the counts say so.

**Cause.** The exit code goes only by what was accepted.

**What is left to try.** No fix has been built yet. Such a refusal needs an exit code.

**Test.** `TestEmitDoesNotExitZeroWhenItRefusedALineOfItsInput`. Expected to fail.
