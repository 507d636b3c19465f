# Repair across the world can overfill a busy link when it begins

Open.

**Kind.** The tests can miss a bug, or fail by chance.

**Effect.** With 300 ms between the sites, the grants for repair go on growing for almost a second after a busy link is full, and live writes then queue. The case `across the world` of `TestRepairFillsWhatLinksHaveToSpareAndNoMore` has come close to both of its limits, and may fail after an unrelated change.

**Shown by.** No marked test, since it is rare. `TestTheFirstGrowthOnABusyLinkAcrossTheWorldIsHeldBack` shows what was gained.

**Found by** that case, which once had a p99 of 130 ms for its queues, where 108 are allowed.

**Evidence.** These runs were made while the order of its goroutines still differed. It now [goes the same way every time](../rates-that-repeat.md). It may take 25.3 s.

| The first growth, in a second | Runs | Failed | Seconds | Longest p99 of the queues, ms |
|---|---|---|---|---|
| 0.56, as it was | 28 | 1 | 17.8 to 20.7 | 109 |
| 0.25 | 10 | 9 | 24.1 to 29.4 | 0.5 |
| 0.42, as it is | 120 | 0 | 18.9 to 24.3 | 96, and next 38 |

**Cause.** The first growth was bounded for one lag, but the queue that it leaves goes by the square of the lag.

**What was tried.** Under a heavy load the growth times that square is now bounded too, which matters only with lags of over two thirds of a second. We first aimed at a queue of 100 ms, which made repair too slow. The test is unchanged.
In a fluid model whose sources use all their grants, the longest queue fell from 691 to 581 ms. So it is lessened, at about a tenth more time for that repair.

**What is left to try.** Estimate the link's width from what arrives, and stop growing before a queue shows.
