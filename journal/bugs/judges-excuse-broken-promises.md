# The judges of the promise check and of the simulator excuse broken promises

Open.

**Kind.** The tests can miss a bug, or fail by chance.

**Effect.** The promise check cannot count the holders of an unsaved batch, so it can put a needless `incomplete` down to a known bug.

**Shown by.** No marked test. The promise check prints `KNOWN BUG` wherever it uses that excuse.

**Found by** a review.

**Cause.** Judges were eased where the product failed them.

**What is fixed.**

- `incomplete` with seven honest servers passes only as promise 21 says: beside liars, for the unsaved tail of a dead host. For a [paused or cut-off host](audit-incomplete-among-holes.md),
  or [beside a server that is only away](unsaved-batch-is-incomplete.md), the promise is shown as broken by that bug. Once its entry says "Fixed", the check fails.
- Beside any liar, an audit's `incomplete` with no `unavailable` finding at all used to pass. The self-test now plants one.
- A clock may be wrong by 15 s without a finding, as the limits say, and not by 120. The scenario `near-clocks` tries errors in between, and [has found a bug](first-clock-error-counts-as-usual.md).
- A life that had expired long ago could be missing from `hosts`, which promise 27 does not allow. That is now shown as broken by [its own bug](expired-life-leaves-the-lists.md).
- A search must name a cut, and not only a clock.
- In the simulator, a theft before the switch used to excuse later entries. [Nothing is written without agreement](../only-with-agreement.md) now, so the excuse is gone, and no thief or clone waits for the switch.

**What we kept, and do not take for excuses.**

- Promise 40 names no time, and the check allows 30 s. Its 45 s for a command are less than the minute of promise 43.
- A search that was given no end may choose one 91 s back. It reports that end, and is judged up to it.
- A stray (R23) may be missing from a window only if it is named by its number, and the window is not `intact`. A rebuild must also count it, and write it apart.
- An entry that a wrong clock dates back into a window may be missing if it was sent after that window, and was not yet confirmed when the command began.

**What is left to try.** Have the promise check ask each server what it holds beyond a dead host's last save.
