# A batch that was saved between asking and publishing was cut

Fixed.

**How it showed.** A host was cut off for over 90 days, when one batch had been overtaken by the end of its epoch. It came back after `expire ask`. Ten servers gave
that batch a receipt, and after `expire publish` none had it.

**Cause.** A server's walk along the chain took the end of any run under a checkpoint, and so passed over a hole inside an epoch.

**Fix.** A hole is a break in the chain (`Walk.endsOf`). Each honest signer then holds every position below the cut, and signs for no other there. The simulator
no longer excuses a young batch that was saved after the asking began.

**Cost.** A hole that is never filled stops the cuts of its life until that is revoked, as a missing end already did.

**Tests.** `TestABatchThatIsSavedAfterTheAskingIsNotCut`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
