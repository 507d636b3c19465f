# One liar keeps a large epoch from a very narrow link, or keeps that server unready

Fixed.

**How it showed.** On a simulated link of 1 Mbit/s, a server lacked one honest epoch of 12 MB. One liar gave its list first, and stalled fetches or sent nothing. After twenty minutes nothing was stored.
And with a thief's 600 small batches on three honest servers, a liar who gave one batch for each fetch kept the server unready for over eight minutes.

**Cause.** A round's first pass begins with four lists. With the liar among those, [fetching bit by bit](large-epoch-on-a-narrow-link.md) led nowhere, so the whole epoch was asked for.
That flooded the link and ended the round, and the next began in the same way. In the second case each go brought something, so the goes went on, and no try ever failed.

**Fix.** Fetching bit by bit ends with the first go that leaves out anything. If fewer than seven peers are then known to hold what is wanted next, the first pass does not ask for whole answers.
It fails without a conclusion, and the next pass has all the lists. The epoch now takes about two and a half minutes, and the server is ready after one.

**Cost.** None on a link that repair has not flooded. On one that it has, a thief's large epoch is judged one pass later. Its whole answers can then still end a round, as [the largest batches](large-batch-on-a-narrow-link.md) can.

**Tests.** `TestALiarCannotKeepALargeEpochFromAVeryNarrowLink` and `TestALiarWhoGivesOneBatchAtATimeCannotKeepAServerUnready` in `internal/server` (tag `slow`).

**Found by** someone whom this entry did not record when it was written.
