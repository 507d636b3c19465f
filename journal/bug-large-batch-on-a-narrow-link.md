# The largest batches are never repaired over a very narrow link

Open.

**How it shows.** On a simulated link of 1 Mbit/s with a deep buffer, a server lacks batches of 1 or 2 MB. After five minutes it has stored none. Nothing is lost, and the server does not count towards the margin.

**Cause.** Four shares of one such batch are 8 to 16 s of that link. Pings queue behind them and run out of time, and the end of the round gives up the fetch.

**What was tried.** [Fetching a few batches at a time](bug-large-epoch-on-a-narrow-link.md) has mended it for smaller batches. To ask for a part of a share would change the protocol.
A fetch that outlives its round, or one that asks its four peers one after the other, was not built.

**Test.** `TestTheLargestBatchesAreRepairedOverAVeryNarrowLink` in `internal/server` (tag `slow`), expected to fail.
