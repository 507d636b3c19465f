# A restart of the shipped unit cut containers off

Fixed.

**Kind.** Lines can be lost before they are sealed.

**Effect.** systemd removed the sockets' folder at each stop. A container that had mounted it could never log again, and the verdict was `intact`. The guide also said that the folder's permissions decide who may write, and named no way to set them.

**Breaks.** 51.

**Shown by.** `TestTheUnitsUnderARealSystemd`.

**Found by** an independent tester.

**Cause.** No test ran the units under systemd.

**Fix.** The unit has `RuntimeDirectoryPreserve=yes`, and the guide names `RuntimeDirectoryMode`. The folder stays open to all by default, as `/dev/log` is, since closing it would cut off writers that work today.
