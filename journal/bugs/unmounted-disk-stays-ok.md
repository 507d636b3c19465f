# An unmounted disk stays `ok`, and is repaired onto the file system below

Fixed.

**How it showed.** A server once started before a new disk was mounted, and made its folder in the bare mount point. When the disk was later unmounted, `status` showed no trouble, and repair wrote the disk's data there.

**Cause.** Mount points were compared only if the folder was missing. Otherwise the higher one was recorded in place of the lower.

**Fix.** They are compared whenever the folder changes. The folder below is then `unmounted`: it is read, and takes nothing.

The first attempt ended there, and left a disk `unmounted` for good if its files had been moved below on purpose. An existing test showed that. So a start accepts the new place if it has objects in use and none is missing.

**Cost.** A path whose disk is gone for good stays `unmounted` until another is mounted there, or its flag is changed.

**Test.** `TestAMountPointIsNotTakenForItsDiskBecauseItHasTheOwnersFolder` in `internal/server/store`.

**Found by** an independent tester.
