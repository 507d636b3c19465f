# An authority whose whole disk is put back can purge what was under a quiet hold

Open, in part.

**Kind.** Saved entries can be lost.

**Effect.** An authority whose whole disk is put back from an image forgets a later quiet hold until its next `expire sign`. A purge before that can delete what was held. So can that expiry, if the hold was never published, or if an intruder takes it out of the file of answers. Take the runbook's steps for a restore after any such image.

**Breaks.** 46, 50.

**Shown by.** `TestAnAuthorityWhoseWholeDiskIsPutBackPurgesNothingUnderAQuietHold`.

**Found by** a review of [the guard for a restored authority](restore-forgets-a-quiet-hold.md).

**What is mended.** We had held that no rule could help, since every byte on the authority is the same with and without the hold. But the servers can keep it [sealed](../quiet-holds.md#sealed-holds).
`expire ask` brings it back, and `expire sign` places it again before it plans any cut. `TestTheWeeklyExpiryRemindsTheAuthorityOfAQuietHold` in `test/operator` shows that.

**What is left to try.** A purge is signed without any word from the servers, and they cannot read whom a hold covers. `purge` could demand a fresh file of answers, which would slow the answer to a flood.
The servers' signed consent could name their sealed holds, so that no asker can leave one out. That changes its format.
