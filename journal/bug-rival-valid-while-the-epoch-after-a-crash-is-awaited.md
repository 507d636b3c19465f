# A thief's batch is valid while the host's epoch after a crash is awaited

Open.

**How it shows.** A host's memory is copied. The host crashes and saves its next epoch, on four honest servers and three liars. The thief adds a batch to the epoch before, at the same numbers. The liars serve that, and deny the host's epoch.
While one of the four is away, a rebuild returns the thief's entries as valid, and reports `unavailable` there. The host's receipts file does not help meanwhile, and the rest of the host's epoch can be called a gap. Once the server is back it reports the fork. What was saved before the theft is not affected.

**Found by** a developer, as the one history that [stamps](bug-rival-valid-while-holders-are-away.md) do not settle.

**Cause.** Only its receipts let a checkpoint contest an earlier batch (R21). They are encrypted, and three key shares do not open them.

**What was tried.** Stamps fix the other histories, and cannot fix this one. Its twin is a batch from before the theft, and a thief's unsaved checkpoint at its numbers that three liars show.
To withhold the batch would let them keep the past from being rebuilt while any server is away. The checkpoint would have to prove that its maker had the host's state from before that batch.
But a host that has crashed has only its disk (R5), and the spool does not erase that state at each batch, so the thief has it too.

**What is left to try.** The checkpoint's receipts could be stored in the clear, so that one honest holder shows them. Or the batch could be withheld unless receipts of its own are sealed, if no batch were reported as saved before they are.

**Test.** `TestAThiefsBatchIsNotValidWhileTheEpochAfterACrashIsAwaited`, marked as expected to fail.
