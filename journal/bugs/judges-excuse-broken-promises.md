# The judges of the promise check and of the simulator excused broken promises

Fixed.

**How it showed.** The promise check passed a breach, as `KNOWN BUG`, for as long as its entry in the journal said "Open" or "Limit".

**Found by** a review.

**Cause.** Judges were eased where the product failed them.

**Fix.** No judge reads the journal. Each demands what the promises say.

- Promise 21 now says openly that an unsaved batch can be `incomplete` [beside a server that is only away](unsaved-batch-is-incomplete.md). The judge is stricter than that: the host must be dead, frozen or cut off.
  So [a save that is merely slow](audit-incomplete-among-holes.md) fails the check.
- Beside any liar, an audit's `incomplete` with no `unavailable` finding at all used to pass. The self-test now plants one.
- A clock may be wrong by 15 s without a finding, as the limits say, and not by 120. The scenario `near-clocks` tries errors in between, and [has found a bug](first-clock-error-counts-as-usual.md).
- A life that had expired long ago could be missing from `hosts`, and nothing said so. The judge now demands [a date that covers it](expired-life-leaves-the-lists.md).
- A search must name a cut, and not only a clock.
- In the simulator, a theft before the switch used to excuse later entries. [Nothing is written without agreement](../only-with-agreement.md) now, so the excuse is gone, and no thief or clone waits for the switch.

**What we kept, and do not take for excuses.**

- Promise 40 names no time, and the check allows 30 s. Its 45 s for a command are less than the minute of promise 43.
- A search that was given no end may choose one 91 s back. It reports that end, and is judged up to it.
- A stray (R23) may be missing from a window only if it is named by its number, and the window is not `intact`. A rebuild must also count it, and write it apart.
- An entry that a wrong clock dates back into a window may be missing if it was sent after that window, and was not yet confirmed when the command began.

**Not tried.** The check does not ask each server what it holds beyond a dead host's last save. So it would pass an `incomplete` for an unsaved batch with too few holders to be awaited.
