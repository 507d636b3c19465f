# A rival checkpoint on one server held back what the receipts file stood for

Fixed. [Without the file, those entries are still withheld](silent-liars-withhold-after-a-theft.md).

**How it showed.** A copy of a host's disk showed its next checkpoint to one server. The host saved its own on the other nine. With three servers silent, a rebuild withheld the host's epoch, even with the host's receipts file.
Liars can stay silent for good. Before [awaited rivals withheld anything](rival-valid-while-holders-are-away.md), that rebuild had returned every entry.

**Found by** a tester who attacked the fix for awaited rivals.

**Cause.** Every checkpoint whose receipts might yet come withheld its rivals. But once the file has chosen a checkpoint with sealed receipts, another loses whatever receipts it has (R21).

**Fix.** A checkpoint that the file chooses against withholds nothing. It is still reported as `unavailable`, and that finding says that the file has decided. One that the file names or descends from is awaited as before.

**Cost.** [A thief's file](thiefs-receipts-file.md) now chooses his checkpoint while the host's is awaited, as it does once all servers are up. The rule changed in the specification and in both verifiers. No format did.

**Tests.** `TestAnAwaitedCheckpointWithholdsNothingThatTheReceiptsFileChooses` and `TestACheckpointThatTheReceiptsFileDescendsFromIsStillAwaited`, in `rebuild`.
