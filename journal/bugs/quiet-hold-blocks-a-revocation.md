# A quiet hold over an old purge kept a revocation from being published

Fixed.

**Found by** an independent tester.

**How it showed.** Four servers were down, or ran an earlier release. A quiet hold covered a host that was purged long before. `publish` gave the cluster file to nobody, so a revoked investigator read on. That breaks promises 34 and 35.

**Cause.** `publish` kept back any file with a held purge until seven servers had the sealed hold, even if they all had that purge.

**Fix.** It goes on if a server shows a signed file with those purges. A purge that no server has must still wait, and `publish` then says how to suspend it in the file itself.

**Test.** `TestAQuietHoldOverAPublishedPurgeKeepsBackNoRevocation`.
