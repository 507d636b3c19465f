# A crash or a stop that ends at a future time is still in later windows if its checkpoint has no receipts

Open.

**Found by** the developer who fixed [the case with receipts](bug-crash-ends-at-a-future-time.md).

**How it shows.** An emitter comes back with its clock a day ahead, and never seals the receipts of its first checkpoint. The clock is put right. Each window of that day then reports the stop, or is `open` for the crash.
It has all its entries, and nothing is wrongly called `intact`.

**Cause.** The finding is made when that checkpoint is accepted, and only its own receipts can set it aside (R23). A later checkpoint takes back the passing of the window's end, but not the finding.

**What a fix needs.** Both verifiers would have to hold such a finding back until it is known whether the passing stands. That has not been tried.

**Test.** `TestAnInterruptionWithoutReceiptsIsNotInLaterWindows` in `rebuild`, expected to fail.
