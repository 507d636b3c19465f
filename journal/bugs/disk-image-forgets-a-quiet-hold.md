# An authority whose whole disk is put back can delete what was under a quiet hold

Open.

**Kind.** Saved entries can be lost.

**Effect.** An authority whose whole disk is put back from an image forgets a later quiet hold, and its next expiry deletes what that held. Take the runbook's steps for a restore after any such image.

**Breaks.** 46, 50.

**Shown by.** `TestAnAuthorityWhoseWholeDiskIsPutBackPurgesNothingUnderAQuietHold`.

**Evidence.** Only that test shows it, and it was not tried on the programs. The argument below holds for as long as a quiet hold is kept only by the authority. To keep it elsewhere too, without telling hosts of it, has not been tried.

**Found by** a review of [the guard for a restored authority](restore-forgets-a-quiet-hold.md).

**Why no rule mends it.** In one history, an image of the disk is taken, a quiet hold is placed, and the image is put back. In the other, nothing happens. Every byte and every time on the authority is the same in both, and a quiet hold shows nowhere else.
The runbook therefore has the operator take the steps of a restore unasked. If the join then brings a forgotten file, the guard applies.
