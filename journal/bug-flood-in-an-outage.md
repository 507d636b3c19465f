# A flood during an outage delays other inputs afterwards

Open.

**How it shows.** An entry of a quiet input waited over 10 s behind 90 MB of another's.

**Cause.** A stream is saved in order, and one input may fill the whole buffer during an outage.

**What is left to try.** No fix has been built yet. Each input's part of the buffer could be capped.

**Test.** `TestAFloodDuringAnOutageDoesNotDelayALaterEntryOfAnotherInput`. Expected to fail.
