# One entry with a future time keeps later periods open after its life has ended

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** After one entry with a future time, later periods are `open`, with all entries, until that time has come, if that life ended before its next checkpoint.

**Breaks.** 24.

**Shown by.** `TestAFutureTimeInALifeThatHasEndedDoesNotKeepLaterWindowsOpen`.

**Found by** a tester who attacked the fix for [future times](future-time-empties-later-windows.md).

**How it shows.** A host's clock is a day ahead for one entry. If the life is stopped and revoked before its next checkpoint, the windows of the next life are `open`, with all their entries.
By the rules, that lasts until the false time has come. No entry is lacking, and nothing is wrongly called `intact`.

An audit used to call later periods `open` even if the life ran on. [That is fixed](audit-misses-a-wrong-clock.md), as `TestAFutureTimeDoesNotKeepLaterAuditsOpen` shows.

**Cause.** Only the receipts of a later checkpoint of the same life refute such a time (R23), and a life that has ended has no later checkpoint.

**What a fix needs.** A new rule in both verifiers, which has not been tried. Receipts which show that the servers had the revocation before the window (R22) could refute the time as well.
But they come with the next life, when this one has been judged as having passed the window: its tail has not been looked at, and its later entries have been listed apart.
A rule that took all this back could give a false `intact`, which is worse than this bug.

**Test.** `TestAFutureTimeInALifeThatHasEndedDoesNotKeepLaterWindowsOpen` in `rebuild`, expected to fail.
