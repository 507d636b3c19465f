# Liars who claimed a lost tail hid its signed end

Fixed.

**How it showed.** Seven servers had lost a tail, and one of them claimed it in its statement. Four then claimed it, so nobody was asked for a signed end. The verdict was `open`, without the numbers. It was never `intact`.

**Cause.** A signed end was asked for only where fewer than four servers claimed it. The reading then went on as soon as seven had denied the tail, and did not hear its three holders.

**Fix.** It is also asked for where four servers deny it. If four or more of the seven claim the tail, the statements are those of an ordinary host, and only the reading shows otherwise.
So when a life's reading ends below its horizon, all that claimed the horizon are asked then. Such a *late* end proves a loss only up to the horizon, like any header that is read.

**Cost.** Where four servers are behind on a host, each of the others gets one more small question, and its answer is checked and goes into the evidence. A host that is busy may be in that state at any moment.
The rules of evidence changed, in the specification and in both verifiers: an older verifier refuses a bundle with a late end. A holder that is slower than the short wait for signed ends still goes unheard.

**Tests.** `TestALiarWhoClaimsALostTailDoesNotHideItsSignedEnd`, `TestThreeLiarsWhoClaimALostTailDoNotHideItsNumbers`, `TestFourLiarsWhoClaimALostTailDoNotHideItsNumbers`
and `TestSevenLiarsWhoClaimALostTailDoNotHideItsNumbers`, in `rebuild`.

Two other misuses of signed ends are fixed: [by the thief of a revoked life](signed-end-of-a-revoked-life.md), and [to hold up a run](wait-for-signed-ends.md).

**Found by** someone whom this entry did not record when it was written.
