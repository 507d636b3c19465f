# A full quota of Btrfs ended a running emitter, and lost what it had accepted

Fixed.

**How it showed.** Another program used up the quota of the spool's subvolume. `emit` exited with 1 at its next batch, and 12 to 15 accepted entries were lost with no message.

**Cause.** After a write that finds the disk full, the spool cuts the file back. Under such a quota that fails too, and its error was final.

**Fix.** A truncation or a removal that finds no room counts as a full disk. The spool owes that truncation, and writes nothing more to the file before it has succeeded.

**Cost.** None.

**Test.** `TestAnEmitterOutwaitsADiskThatTakesNoChangeAtAll`.

**Found by** an independent tester.
