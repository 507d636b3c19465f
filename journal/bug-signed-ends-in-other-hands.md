# Liars can misuse the question for a signed end

Open.

**How it showed.** There are three ways, and none makes a loss `intact`.

- A thief who has the keys of a revoked life signs a further epoch, and one liar shows it. That life is then `truncated` in every window that reaches beyond its end, however long after the revocation.
  `rebuild --life` gives the verdict of the host's other lives alone.
- Seven servers have lost a tail, and one of them claims it in its statement. Four then claim it, so nobody is asked for a signed end. The verdict is `open`, without the numbers.
- The two waits count against no allowance. With one host at a time, three silent servers cost each host 0.35 s, and three liars 0.7 s. A server that refuses connections costs nothing.
  By calculation, 40,000 hosts lose 5 to 11 s with the default of 4,096 at a time, and 4 to 8 minutes with `--jobs 64`.

**Cause.** A signed end is believed on the host's signature alone, is asked for only where fewer than four claim it, and is waited for anew for each host.

**What was considered.** Nothing was built. To pass over the tail of a revoked life would also pass over one that seven servers have really lost, since a rebuild sees the same in both cases. To ask wherever four servers
deny a position would add questions for most running hosts. To stop waiting for a slow server would let the later hosts of a run be `intact` with their tails lost.

**Tests.** These are expected to fail: `TestAThiefOfARevokedLifeAndOneLiarDoNotDamageLaterWindows` and `TestALiarWhoClaimsALostTailDoesNotHideItsSignedEnd` in `rebuild`, and
`TestTheWaitForSignedEndsDelaysARunByABoundedTime` in `internal/investigate/gather`.
