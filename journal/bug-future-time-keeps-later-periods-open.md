# One entry with a future time keeps later periods open in an audit, or after its life has ended

Open.

**Found by** a tester who attacked the fix for [future times](bug-future-time-empties-later-windows.md).

**How it shows.** A host's clock is a day ahead for one entry. A rebuild of a later window is `intact`, but an audit of it is `open`. If the life is stopped and revoked before its next checkpoint,
the windows of the next life are `open` in a rebuild too, with all their entries. By the rules, both last until the false time has come. No entry is lacking, and nothing is wrongly called `intact`.

**Cause.** Only the receipts of a later checkpoint of the same life refute such a time (R23). An audit reads no receipts, and a life that has ended has no later checkpoint.

**What a fix needs.** An audit would have to rebuild such a period, and replace its own findings with that rebuild's. A life that has ended needs a new rule in both verifiers. Neither has been tried.

**Test.** `TestAFutureTimeDoesNotKeepLaterAuditsOpen` in `rebuild`, expected to fail. No test shows the case of a life that has ended.
