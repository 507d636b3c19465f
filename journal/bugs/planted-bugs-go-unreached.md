# The simulator did not reach five planted bugs

Fixed.

**How it showed.** The schedules missed `believes-any-rival` in about 100 seeds, and the other four below in 40.

**Found by** a review.

**Cause.** No fault was aimed at them. `make planted` used to pass if an ordinary test caught them instead.

**Fix.** Any 40 seeds in a row have each of five new faults. Four strike before all others, so that no other fault spoils their case. The fifth adds an outage.

| Bug | Fault | Caught by seed |
|---|---|---|
| `cut-passes-missing-numbers` | `far-epochs` | 11 |
| `believes-any-rival` | `false-rival` | 13 |
| `rekeying-hidden` | `hidden-re-key` | 18 |
| `two-witnesses` | `island` | 20 |
| `loss-not-noticed` | `loss-without-room` | 28 |

Seed 20 at first failed without its planted bug too, since [ten liars held a rebuild](seven-liars-outlast-the-account.md) for 82 s.

**Cost.** The seeds with `false-rival` have no relays, and in those with `hidden-re-key` all relays begin with that lie.

**Test.** `make planted`. `TestSchedules` demands that each of the faults strikes.
