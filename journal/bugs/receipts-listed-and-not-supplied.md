# Receipts that were listed and not supplied passed for none

Fixed.

**How it showed.** A window had a fork whose receipts were sealed many epochs later. Seven servers listed that epoch and then failed, or three of its seven holders lied and one was down.
The report lacked saved entries, said that no receipts choose between the rivals, and had no `unavailable` finding. An audit likewise called a revoked life `open`.

**Cause.** [The earlier fix](outage-beyond-the-window.md) went by how many servers were heard. But a server counts as heard once its outline matches the headers that any other has sent, whether or not it gives its shares.

**Fix.** A search that ends without its receipts, and has read an epoch with awaited shares, finishes the fold with no server heard. An audit that is left open adds an `unavailable` finding if the rebuild
of its first moment awaited shares. It adds that finding itself, and no longer lowers the count of its own fold, so an audit that has all it needs keeps its verdict.

**Cost.** Liars who withhold a dead host's unsaved tail can add `unavailable` to a fork that nothing settles, and make `incomplete` an audit of a revoked life that would be `open`. No format changed.

**Tests.** `TestReceiptsBeyondTheWindowThatAreListedAndNotSuppliedAreReported`, `TestLiarsAloneCannotMakeASearchForReceiptsUnavailable` and `TestAnOutageDuringAnAuditsSearchForReceiptsIsReported`, in `rebuild`.

**Found by** someone whom this entry did not record when it was written.
