# Liars can misuse the question for a signed end

Open. These are the two cases that remain after the fixes for [a revoked life](bug-signed-end-of-a-revoked-life.md) and for [the wait](bug-wait-for-signed-ends.md). Both were reproduced.

**How the first shows.** A life stops cleanly and is revoked. A thief with its keys then signs a further epoch, and one liar shows it. Nothing is lost, and yet the whole stream is `truncated`.

**Why no rule can tell.** In another history the host saved that epoch before the revocation, and the servers that now deny it have lost it. Every answer is the same in both, and the second has to be `truncated`.
Asking for more than one witness would not do: three liars look like the three servers that are left after such a loss, and four holders could rebuild it. The error is a false alarm about a host that really was stolen.

**How the second shows.** Seven near servers have lost a host, and the three that hold it are 240 ms away. A rebuild of that host alone hears their signed ends. A run of 200 hosts, one at a time,
has used up its 20 s for such waits before it gets there, and goes by the seven. This takes more than three faults.

**What is left to try.** Nothing was built. Such servers look just like liars who are a little late, so waiting for them at every host would let liars hold up a run without bound.
A round could go on listening for late statements after a host is done, and read again the hosts of which those claim more. Liars could then name every host, so that needs an allowance too.
Until then, rebuild a host that matters alone, or with its receipts file.

**Tests.** `TestAThiefOfARevokedLifeAndLiarsCannotMakeItTruncated` in `rebuild`, and `TestALongRunHearsTheSignedEndsOfDistantServers` in `internal/investigate/gather`. Both are expected to fail.
