# A followed log lost lines that were written while the emitter was down

Fixed.

**How it showed.** A log that was begun and destroyed meanwhile left only a `stopped` finding. Lines that were added to a rotated log were not read.

**Cause.** A start took the next file that it found for the successor, and the spool had a position for one file only.

**Fix.** A start that finds its file rotated seals a `lost` note. Each rotated file [has a position](followed-log-loses-lines.md), and is read on from there.

**Cost.** An ordinary rotation while the emitter is down has a finding too, since nothing tells it from the other kind. `TestRotationsThatCouldSkipALog` and `TestFollowedFiles` asserted that it had none, and now assert that it has exactly one.

**Test.** `TestALogThatIsBegunAndDestroyedWhileTheEmitterIsDownIsNoted` and `TestLinesThatAreAddedToARotatedLogWhileTheEmitterIsDownAreRead`.

**Found by** someone whom this entry did not record when it was written.

**Later.** The note for a rotation in a stop came with every honest one, and [is deleted](../scope-of-files.md). That hid whole files, so [it is back](../continuity.md).
