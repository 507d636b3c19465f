# A thief and one liar made a revoked life `damaged`

Fixed. This case had remained after the fixes for [a revoked life](signed-end-of-a-revoked-life.md), for [the wait](wait-for-signed-ends.md) and for [long runs](long-run-misses-a-lost-tail.md).

**How it showed.** A life stopped cleanly and was revoked. A thief with its keys then signed a further epoch, and one liar showed it. Nothing was lost, and yet the whole stream was `truncated`.

**Why no rule can tell.** In another history the host saved that epoch before the revocation, and the servers that now deny it have lost it. Every answer is the same in both.
Asking for more than one witness would not do: three liars look like the three servers that are left after such a loss, and four holders could rebuild it.

**Fix.** Both histories are `open`. The finding names both, and the number below which the headers call all saved. That holds for a life that is revoked, or that an order has stopped or retired, since an old disk has its keys too.
The host's receipts still make it `truncated`. The rule no longer depends on the window, on the times that the end claims, or on another life's receipts, so both verifiers have lost a branch.

**Cost.** A real loss of a revoked life's tail, on more than three servers, is `open` where it was `damaged`. So rebuild such a host with `--evidence` before it is revoked, as the runbook says.

**The option that lost.** No signed end could be damage, in any life. But a thief who is not yet revoked needs no liar: he can give honest servers a header that calls a batch saved which he never sends.
So that would weaken the verdict on every real loss, and stop no false one.

**Tests.** `TestARevokedLifesSignedEndIsOpenWhetherAThiefSignedItOrItIsLost` in `rebuild` has both histories. `absence.json` has four cases for both verifiers.

**Found by** someone whom this entry did not record when it was written.
