# A liar who claims a lost tail hides its signed end

Open.

**How it showed.** Seven servers have lost a tail, and one of them claims it in its statement. Four then claim it, so nobody is asked for a signed end. The verdict is `open`, without the numbers. It is never `intact`.

**Cause.** A signed end is asked for only where fewer than four claim it.

**What was considered.** Nothing was built. To ask wherever four servers deny a position would add questions for most running hosts.

**Test.** `TestALiarWhoClaimsALostTailDoesNotHideItsSignedEnd`, in `rebuild`, is expected to fail.

Two other misuses of signed ends are fixed: [by the thief of a revoked life](bug-signed-end-of-a-revoked-life.md), and [to hold up a run](bug-wait-for-signed-ends.md).
