# An object with a damaged end is never settled after the loss of the data folder

Fixed.

**How it showed.** An object's last 512 bytes were zeros, and the data folder was replaced. The drain of its disk never ended, no purge reached it, and no damaged file was counted.

**Cause.** A stray was read only through its trailer and directory.

**Fix.** The store searches for the indexes, as in any other segment, takes back what it lacks, counts the damage, and removes the object. Only the trailer says which id the frames have, and a host can plant a frame in a share. So the id is taken from the index whose blocks fill the object from its beginning, which no planted one can do.

A copy that is under way looks like a damaged object too. So the object goes only if it is unchanged at the next attempt, five minutes later. One that is damaged at both ends, or that the disk fails to read, proves nothing about its contents. It stays, and the log names it.

The scrub now reads each object's own indexes too, so such damage is mended while the data folder is still there.

**Cost.** Such an object is read whole, twice.

**Test.** `TestTheScrubFindsDamageInAnObjectsOwnIndexes`, `TestAStrayWithoutItsTrailerIsTakenBackAndRemoved`, `TestAStrayThatIsStillBeingCopiedIsNotRemoved` and `TestAnIndexThatAHostHasPlantedInAShareIsNotTakenForAStraysOwn` in `internal/server/store`.

**Found by** an independent tester.
