# A clock that stepped back kept an entry under an old cluster file

Fixed.

**How it showed.** One schedule of the simulator sealed an entry under keys that a new cluster file had retired (R30).

**Cause.** The turn for the new file was put off, and the epoch's end was set to the time of that moment. The clock then stepped back, so the end had not come. Go's own clock cannot do that, but one that is given as `Config.Now` can.

**Fix.** The end is set to a time before any other.

**Cost.** None.

**Test.** `TestAClockThatStepsBackKeepsNoEntryUnderAnOldClusterFile` in `emitter`.

**Found by** the simulator, with seed 105.
