# Liars who claim a lost tail hide its signed end

Open. It now takes four liars, where one was enough.

**How it showed.** Seven servers had lost a tail, and one of them claimed it in its statement. Four then claimed it, so nobody was asked for a signed end. The verdict was `open`, without the numbers. It is never `intact`.

**Cause.** A signed end was asked for only where fewer than four servers claimed it. The reading then went on as soon as seven had denied the tail, and did not hear its three holders.

**Fix.** It is also asked for where four servers deny it.

**Cost.** Where four servers are behind on a host, each of the others gets one more small question, and its answer is checked and goes into the evidence. A host that is busy may be in that state at any moment.

**What is open.** If four or more of the seven claim the tail, fewer than four deny it. The statements are then those of an ordinary host, and only the reading shows otherwise.

**What is left to try.** Every server could be asked for a signed end of every life, at ten more questions for each host. Or a rebuild could ask when its reading ends below the horizon.
That needs a new rule of evidence, since a signed end that comes after the reading proves a loss only up to the horizon. Neither has been built.

**Tests.** `TestALiarWhoClaimsALostTailDoesNotHideItsSignedEnd` and `TestThreeLiarsWhoClaimALostTailDoNotHideItsNumbers`, in `rebuild`. `TestFourLiarsWhoClaimALostTailDoNotHideItsNumbers` is expected to fail.

Two other misuses of signed ends are fixed: [by the thief of a revoked life](bug-signed-end-of-a-revoked-life.md), and [to hold up a run](bug-wait-for-signed-ends.md).
