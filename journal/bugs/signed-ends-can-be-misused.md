# Liars can misuse the question for a signed end

Limit. This case remains after the fixes for [a revoked life](signed-end-of-a-revoked-life.md), for [the wait](wait-for-signed-ends.md) and for [long runs](long-run-misses-a-lost-tail.md).

**How it shows.** A life stops cleanly and is revoked. A thief with its keys then signs a further epoch, and one liar shows it. Nothing is lost, and yet the whole stream is `truncated`.

**Why no rule can tell.** In another history the host saved that epoch before the revocation, and the servers that now deny it have lost it. Every answer is the same in both, and the second has to be `truncated`.
Asking for more than one witness would not do: three liars look like the three servers that are left after such a loss, and four holders could rebuild it. The error is a false alarm about a host that really was stolen.

**What was wrong besides.** The finding said that the entries "were saved", which is false in the first history. Unless seven receipts show that, it now names both.

**Tests.** `TestATruncationThatAThiefMayHaveSignedNamesBothHistories` and `TestARevocationDoesNotHideALostTailFromItsOwnWindow` in `rebuild` are the two histories.

**Found by** someone whom this entry did not record when it was written.
