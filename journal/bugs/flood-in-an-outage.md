# A flood during an outage delays other inputs afterwards

Fixed.

**How it showed.** An entry of a quiet input waited over 10 s behind 90 MB of another's.

**Cause.** A stream is saved in order, and one input could fill four fifths of the buffer in the first seconds of an outage.

**Fix.** A fixed cap would make an honest, busy input lose datagrams while most of the buffer is free. So each input has a *habit*: its rate over the last minute in which the host [kept up](flood-on-a-narrow-link.md). In an outage, an input may bring three times its habit, or 128 KiB a second, and a sixteenth of the buffer [beyond that](late-burst-in-an-outage.md). What a flood adds to the wait is then that sixteenth, and a part that grows with the outage.

**Cost.** On a host with several inputs, an honest one that grows far louder during an outage is pushed back sooner, or has its datagrams refused and counted sooner. A flood that was already being saved before the outage counts as a habit, and a run that begins in an outage [knows of none for a new input](flood-after-a-start-in-an-outage.md), so both can still fill the buffer.

**Test.** `TestAFloodDuringAnOutageDoesNotDelayALaterEntryOfAnotherInput` and `TestOnlyAnInputThatGrowsFarLouderIsHeldBackInAnOutage`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
