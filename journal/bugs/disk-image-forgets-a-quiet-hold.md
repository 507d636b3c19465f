# An authority whose whole disk is put back can delete what was under a quiet hold

Limit.

**Found by** a review of [the guard for a restored authority](restore-forgets-a-quiet-hold.md).

**Why no rule mends it.** In one history, an image of the disk is taken, a quiet hold is placed, and the image is put back. In the other, nothing happens. Every byte and every time on the authority is the same in both, and a quiet hold shows nowhere else.
The runbook therefore has the operator take the steps of a restore unasked. If the join then brings a forgotten file, the guard applies.
