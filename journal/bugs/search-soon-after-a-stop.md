# A search soon after a stop exited with 0 while a sender was still draining it

Fixed.

**Found by** an independent tester.

**How it showed.** An emitter was stopped for 5 s, and a sender then brought what it had kept, a line a second. 25 s later, a search with `--until` was `intact`. Ten minutes later the same search was `open`.

**Cause.** Whether senders had paused was asked only at the end of the extra time, and not at all if that lay in the future.

**Fix.** While the extra time lasts and the host runs, it is asked at the present.

**Cost.** For 90 s after a sender's last entry, a search with `--until` across a recent stop exits with 5.

**Tests.** `TestASenderThatMayStillBeDrainingAStopOpensASearch`.
