# The simulator did not reach five planted bugs

Open, in part.

**Kind.** The tests can miss a bug, or fail by chance.

**Effect.** No schedule is known that catches six of the planted bugs. Ordinary tests catch them.

**Shown by.** `make planted`, which calls them `tested`.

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

**Since then, it is partly back.** Six planted bugs, `cut-passes-missing-numbers` among them, were reached only by schedules without agreement, which [are gone](../only-with-agreement.md).
`make planted` now demands that the ordinary test which each names fails with it. Nobody has hunted for them with agreement, so the faults `far-epochs` and `stale-receipt` have no planted bug that shows that they work.
In the last run, no schedule had caught `rekeying-hidden` when time ran out.
