# One entry with a future time keeps later periods open after its life has ended

Fixed.

**Found by** a tester who attacked the fix for [future times](future-time-empties-later-windows.md).

**How it showed.** A host's clock is a day ahead for one entry. If the life is stopped and revoked before its next checkpoint, the windows of the next life are `open`, with all their entries.
By the rules, that lasts until the false time has come. No entry is lacking, and nothing is wrongly called `intact`.

An audit used to call later periods `open` even if the life ran on. [That is fixed](audit-misses-a-wrong-clock.md), as `TestAFutureTimeDoesNotKeepLaterAuditsOpen` shows.

**Cause.** Only the receipts of a later checkpoint of the same life refute such a time (R23), and a life that has ended has no later checkpoint.

**Fix.** Receipts which show that the servers had the life's revocation before the window (R22) now refute the time as well, in both verifiers. The life's doubts about the window's end wait for the other lives, as an open end does.

We had feared a false `intact`, since nobody looks at the tail of a life that has passed the window. So the rule takes back only those doubts, and only if the window has no entry of that life and nothing is known of a tail.
Strays stay. A life that is refuted no longer counts as recording, so another must prove the window's end.

The first form also ignored that life's receipts. A comparison with old verdicts showed that this turned an earlier life from `open` to `truncated`, so they count again.

The sealed uptime could also refute the time. But it is the host's own word, and may only add doubt (R38). A life that has ended and is not revoked can start again, so its windows rightly stay `open`.

**Test.** `TestAFutureTimeInALifeThatHasEndedDoesNotKeepLaterWindowsOpen` in `rebuild`.
