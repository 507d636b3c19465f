# Liars can take a moment at every host of a run with few jobs

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** Liars who claim ends that they never show cost each host up to a second. With the usual `--jobs`, thousands of hosts wait side by side. With `--jobs 1`, a few hundred hosts add up to over a minute.

**What to do.** Leave `--jobs` at its default.

**Breaks.** 43.

**Shown by.** `TestLiarsWhoGiveNoListCannotHoldARunOfOneJob`.

**Found by** the developer who made a run [hear every disputed end](fleet-run-misses-a-disputed-tail.md), which causes it.

**Evidence.** It was shown on a simulated clock.

**Cause.** Two histories look the same until the last host. In one, three liars stall on every host. In the other they are honest, a thief has made all other hosts slow on them, and they alone hold the last one's tail.
Promise 28 wants that tail found, so each host is owed its wait. To stop asking gives a wrong `intact` in the second history, or a needless `incomplete` in the first. We chose to lose time.

These two histories are no proof that it cannot be fixed, as an independent tester has shown. They show that each host is owed a wait, and not that the waits must follow each other.
The second also needs seven servers without the tail, while the first is within the margin.

**What is left to try.** Hear the ends of all hosts side by side, whatever `--jobs` is.
