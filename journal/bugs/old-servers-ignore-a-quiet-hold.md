# In a rolling upgrade, old servers were sent cuts from before a quiet hold

Fixed.

**Found by** an independent tester.

**How it showed.** With seven servers of an earlier release, `expire publish` deleted held entries for good. With one, a rebuild called them `expired`. That breaks promises 46, 47 and 68.

**Cause.** `expire publish` sent the cuts and left it to each server to refuse them, but an earlier release knows no sealed holds.

**Fix.** [The version that outdates those cuts](sealed-holds-left-behind.md) is signed again. Servers of every release take it, and `expire publish` then sends nothing.

**Test.** `TestAQuietHoldStopsCutsThatAreNotYetPublished`, in which no server has the sealed hold.
