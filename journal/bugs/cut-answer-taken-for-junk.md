# One liar's overlong answers made repair take a saved batch for junk

Fixed.

**How it showed.** An epoch had 24 MiB of rivals, and one liar's answers were always cut at the first index. A new disk
gave up on the epoch, lacked a saved batch of it, and counted towards the margin.

**Cause.** Each go went on from the lowest cut, the goes were bounded, and reaching that bound counted as having seen everything.

**Fix.** Such an epoch is fetched in slices (`internal/server/repair/slices.go`). A peer that ends more slices than an honest one can is dropped,
and counts as not having answered, so the failure proves nothing.

**Cost.** A liar can make a server read a few dozen of the largest answers for such an epoch.

**Tests.** `TestALiarCannotMakeRepairTakeASavedBatchForJunk`, `TestAnAnswerThatNeverFitsLeavesItsStreamUnsettled`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
