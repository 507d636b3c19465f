# Hostile relays can delay a host for minutes

Open.

**How it shows.** One relay holds batches for up to a minute if the other routes are a little slow. Two can hold a loud host to 50 kB a second.

**Cause.** The relay gives its offers up, so that they look young when the spare answers. And a fixed number of bytes counts as progress.

**What is left to try.** No fix has been built yet. It belongs with the other faults of racing routes against each other: what a host sends again should be bounded by what is being saved, a slow route that moves bytes is not dead, and the oldest unsaved item should try every route within a stated time.

**Test.** `TestOneHostileRelayCannotHoldAHostWhoseOtherRoutesAreALittleSlow` and `TestRelaysCannotHoldALoudHostToAFixedRate`. Expected to fail.
