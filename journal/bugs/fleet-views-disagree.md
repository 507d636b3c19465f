# `hosts` called a host `running` three minutes after it was killed

Fixed.

**Found by** an independent tester, who followed the guides as a new user.

**How it showed.** Three minutes after a `kill -9`, `watch` said `silent`, `hosts` said `running`, and `audit` left the host out of those that need a look.

**Cause.** `--silent-after` was two minutes for `watch`, and five for the others.

**Fix.** All three take the flag from one function, with two minutes. That is twice the longest that an idle emitter sends nothing.

**Cost.** `hosts` and `audit` go by the host's own last time, and `watch` by the servers' dates. So an idle host whose clock is over a minute behind can be `silent` in the first two alone.

**Test.** `TestEveryViewOfTheFleetNamesAHostThreeMinutesAfterItsKill`.
