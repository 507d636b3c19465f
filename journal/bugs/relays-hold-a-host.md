# Hostile relays could delay a host without bound

Fixed.

**How it showed.** One relay held batches for up to a minute if the other routes were a little slow. Two could hold a loud host to 50 kB a second for ever.

**Cause.** The relay gave its offers up, so that they looked young when the spare answered, and the stall was then blamed on the spare. And a fixed number of bytes counted as progress.

**Fix.** A relay that has given an offer up loses every comparison until it has saved that very item. In a stall, a spare that saves in good time becomes the main route whatever the comparisons say.
Progress now means a smaller backlog, and a host that has gone direct returns only after it has saved that backlog. [The rules](../stalls.md) bound each wait.

**Cost.** An honest relay that turns one batch away is left, if the spare saves that batch first. Relays that are all hostile, and save almost as fast as a host writes, are left later than before:
by up to 1.5 s for each relay of the cluster, and at most a minute.

**Test.** `TestOneHostileRelayCannotHoldAHostWhoseOtherRoutesAreALittleSlow`, `TestRelaysCannotHoldALoudHostToAFixedRate`, `TestRelaysCannotLetAHostFallBehindSlowly` and
`TestRelaysCannotLetABacklogGrowByWinningAHostBack`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
