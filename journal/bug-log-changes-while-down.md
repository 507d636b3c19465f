# A followed log loses lines that are written while the emitter is down

Open.

**How it shows.** A log that is begun and destroyed meanwhile leaves only a `stopped` finding. Lines that are added to a rotated log are not read, and a `source` finding says so.

**Cause.** A start takes the next file that it finds for the successor, and the spool has a position for one file only.

**What is left to try.** No fix has been built yet. Seal a note whenever a start finds its file rotated, and keep a position for each open file. `TestRotationsThatCouldSkipALog` asserts the present rules.

**Test.** `TestALogThatIsBegunAndDestroyedWhileTheEmitterIsDownIsNoted` and `TestLinesThatAreAddedToARotatedLogWhileTheEmitterIsDownAreRead`. Expected to fail.
