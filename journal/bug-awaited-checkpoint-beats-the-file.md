# A rival checkpoint on one server held back what the receipts file stood for

Open. It is now one case of [the withholding by silent liars](bug-silent-liars-withhold-after-a-theft.md), whose test shows it.

**How it showed.** A copy of a host's disk showed its next checkpoint to one server. The host saved its own on the other nine. With three servers silent, a rebuild withheld the host's epoch, even with the host's receipts file.
Liars can stay silent for good. Before [awaited rivals withheld anything](bug-rival-valid-while-holders-are-away.md), that rebuild had returned every entry.

**Found by** a tester who attacked the fix for awaited rivals.

**Cause.** Every checkpoint whose receipts may yet come withholds its rivals (R21).

**What was tried.** A checkpoint that the file chose against was made to withhold nothing. That was taken out with [the second round](bug-thiefs-receipts-file.md), since the history has a twin.
There the awaited checkpoint is the host's, and the file is a thief's. His entries were then valid in the place of those that the host had confirmed, which is worse than to withhold them.

**Tests.** `TestAThiefsFileDoesNotChooseAgainstACheckpointThatIsAwaited` is that twin. It has replaced a test which demanded that the file decide. See also `TestACheckpointThatTheReceiptsFileDescendsFromIsStillAwaited`, in `rebuild`.
