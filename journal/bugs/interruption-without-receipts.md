# A crash or a stop that ends at a future time was still in later windows if its checkpoint had no receipts

Fixed.

**Found by** the developer who fixed [the case with receipts](crash-ends-at-a-future-time.md).

**How it showed.** An emitter comes back with its clock a day ahead, and never seals the receipts of its first checkpoint. The clock is put right. Each window of that day then reported the stop, or was `open` for the crash.
It had all its entries, and nothing was wrongly called `intact`.

**Cause.** The finding was made when that checkpoint was accepted, and only its own receipts could set it aside (R23). A later checkpoint took back the passing of the window's end, but not the finding.

**Fix.** If a checkpoint without receipts takes the clock from before the window to beyond it, both verifiers hold the finding back until the end of the life. It is dropped if the passing is taken back.
That takes a later checkpoint which seven checked receipts put before the window, so the interruption had truly ended by then.

**Cost.** None is known.

**Tests.** `TestAnInterruptionWithoutReceiptsIsNotInLaterWindows` and `TestAnInterruptionWithoutReceiptsIsInTheWindowsThatItCovers` in `rebuild`. `TestBundlesOfWrongClocks` in `test/verifier` compares both verifiers on such hosts.
