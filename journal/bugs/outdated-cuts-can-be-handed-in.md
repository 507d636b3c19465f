# Whoever has cuts from before a quiet hold can still hand them in

Open. It is what remains after [the fix of `hold --quiet`](quiet-hold-misses-signed-orders.md).

**Kind.** Saved entries can be lost.

**Effect.** `expire publish` refuses cuts from before a quiet hold, but an intruder who has their file can give them to the servers. Place the hold without `--quiet` if one may have it.

**Breaks.** 46.

**Shown by.** `TestNobodyCanHandInCutsThatAQuietHoldHasOutdated`.

**Found by** a review of that fix.

**Cause.** A cut proves itself unless a hold in a cluster file contests it. By reading, an authority whose restore is complete also fails to outdate cuts that its backup lacked, if the cluster file is still theirs.

**What is left to try.** Servers could treat every cut from under an earlier file as contested. Each new version could then split the servers over a cut that is on its way, so that needs [the refill](held-entries-are-not-refilled.md) first.
