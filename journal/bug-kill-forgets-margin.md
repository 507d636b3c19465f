# A killed emitter forgets what it owed to the last three servers

Open.

**How it shows.** After a kill and a start, saved batches stay on seven servers until repair spreads them, although the spool still has them.

**Cause.** A start skips the spool's saved records.

**What is left to try.** No fix has been built yet. It should hand them to the margin with no known holders.

**Test.** `TestAnEmitterThatWasKilledStillKeepsTheMargin`. Expected to fail.
