# A drain deletes the sound copy of an object, and keeps a bad one

Fixed.

**How it showed.** An operator copied a disk, and started with `--disk NEW --drain OLD`. The copy had a hole. Both objects were deleted, and with six servers down a rebuild gave 15,393 of 20,000 entries.

**Cause.** The store prefers the copy on a disk in use. It rewrote what was sound of that, and then removed the name from every disk.

**Fix.** A segment takes with it only the copy that was read, and not even that if any damage was found, since the store may have changed copies meanwhile. The others become strays, which go only once all that is wanted of them is held and verified.

**Cost.** A damaged object stays for some seconds longer, and its indexes are read once more.

**Test.** `TestADrainUsesTheSoundCopyOfAnObjectThatWasCopiedBadly` in `internal/server/store`.

**Found by** an independent tester.
