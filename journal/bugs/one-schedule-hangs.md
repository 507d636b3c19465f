# The simulator said that a schedule's clock stood still, although it ran

Fixed.

**How it showed.** Seed 4103765, at e34ad817, was the one failure among 4,750 schedules. The simulator said that a goroutine spun, or waited for a mutex whose holder slept.

**Cause.** The runner never looks at the simulated clock. It said that of any schedule that took three minutes of processor time. A review replayed this one, and its clock went on
at about three seconds in each real one. It was waiting for rebuilds that reached too few servers beside three liars, of which one took 284 simulated seconds.

**Fix.** Such a schedule still fails, but the report says only what the runner knows. We did not let it pass, since nothing else in the simulator yet fails a rebuild for its slowness.
That slowness is [a bug of its own](liars-hold-a-rebuild-for-minutes.md).

**Test.** `TestAScheduleThatSpinsOrSleepsIsHung`, in `internal/lab/sim`.

**Found by** the schedules after the last change.
