# While honest servers were down, liars could hold a rebuild for many minutes

Fixed. [Waits for shares that do arrive](waits-for-arriving-shares-have-no-bound.md) are a bug of their own.

**How it showed.** In the simulator's [seed 4103765](one-schedule-hangs.md), a rebuild of one entry took 284 simulated seconds and returned nothing.

**Cause.** [Each wait](../liars-and-a-rebuilds-time.md) had a bound of its own, and their sum had none. Junk earned time as shares do, each question had three tries, and a liar was heard out anew for each listing and each epoch.

**Fix.** All time without proven progress is charged to [one account for the run](../one-account-for-waiting.md), which has the cost and what was tried.
The simulator now fails any rebuild that takes over 75 s. A later fix gave liars [more time over large batches](liars-get-the-time-of-a-large-share.md).

**Tests.** `TestAllTheWaitsOfARebuildShareOneAccount`, `TestQuestionsThatStandInLineEndWithTheAccount` and `TestLiarsWhoSpendTheAccountCostASlowHolderNothing` in `internal/investigate/gather`.

**Found by** a review.
