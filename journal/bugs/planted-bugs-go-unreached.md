# The simulator does not reach some planted bugs

Open.

**Kind.** The tests can miss a bug, or fail by chance.

**Effect.** The simulator's schedules miss five of the planted bugs, so those paths are hardly tried. `make planted` says `UNREACHED`, and fails.

**Shown by.** No marked test yet.

**Found by** a review.

**Evidence.** It was only read, from earlier runs. They missed `believes-any-rival` in about 100 seeds, and `rekeying-hidden`, `cut-passes-missing-numbers`, `two-witnesses` and `loss-not-noticed` in 40.

**Cause.** No fault is aimed at them. `make planted` used to pass if an ordinary test caught them instead.

**What is left to try.** Aim a fault at each of the five.
