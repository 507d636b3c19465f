# Ten liars can hold a rebuild for more than a minute

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** If far more than three servers lie, a rebuild can take longer than the usual minute to give up. With all ten it took 80 s.

**What to do.** Wait.

**Breaks.** 43.

**Shown by.** No marked test yet. The simulator's schedule 580 shows it at 80682d89 and at 30315339.

**Found by** the hunt for a planted bug, which met a schedule that fails without it.

**Evidence.** All ten servers edited their answers. Two rebuilds of that schedule took 43 and 53 s, and the third 80, where the simulator allows 75. No false entry was returned.

**Cause.** It is not traced. Once [the account](../one-account-for-waiting.md) is spent, each further liar may still waste 10 s. That adds up to a minute for three liars, and to 130 s for ten, which would explain it.
