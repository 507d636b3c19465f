# A rotation to a wholly new name during a stop reordered lines

Fixed.

**How it showed.** Under `*.log`, `latest.log` became `2027-01-01.log` while the emitter was down. The new file's lines came before the last ones of the old.

**Found by** an independent tester.

**Cause.** [The fix for renamed logs](renamed-log-keeps-its-name.md) passed the old file to another follower, and a start does not know that the new one has to wait for that.

**Fix.** If the log's name has a file again, and the old file's new name has other digits, its follower keeps it until it is left. It is passed on if it grows after that.

**Cost.** If `vm1.log` becomes `vm2.log` and another `vm1.log` is made at once, the renamed file's lines keep the old name until then.

**Test.** `TestALogThatIsRotatedToADateDuringAStopKeepsItsOrder`.
