# A quiet hold can show as a cluster file that changes nothing

Open.

**Kind.** Security.

**Effect.** If there may be unpublished cuts, `hold --quiet` signs a new version of the cluster file. It names no hold and no host, but an intruder on a host can see that nothing else has changed, and guess why.

**What to do.** Publish it together with another change, such as a revocation.

**Breaks.** 75.

**Shown by.** `TestAQuietHoldLeavesTheClusterFileAsItIs`.

**Cause.** Only a newer file [makes those cuts outdated](quiet-hold-misses-signed-orders.md). We chose that hint over the loss of held entries.

**What to do.** Sign another change, such as a revocation, before you publish.

**Found by** a review of that fix.

**What failed.** We put [sealed holds](../quiet-holds.md#sealed-holds) in that version's place. Held entries were then lost if [their file was left behind](sealed-holds-left-behind.md), or [servers ran an earlier release](old-servers-ignore-a-quiet-hold.md). So both are signed now.

**What we weighed.** Each `expire sign` could be followed by an empty version, so that one more tells nothing. But it would have to be published after each week's cuts and never before them, which adds a step to every expiry.
