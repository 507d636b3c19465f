# Making a quiet hold public could purge the held entries

Fixed.

**Found by** an independent tester.

**How it showed.** A quiet hold kept a purge waiting, and was placed again without `--quiet`. The servers were out of reach for the first 25 s of `publish`, or the new `sealed-holds` lay beside the old cluster file.
All ten then purged entries whose hold had never been released. That breaks promises 37 and 75.

**Cause.** The sealed hold's release and the cluster file with its successor travelled apart, and nothing tied them together. The tester read the same in the other direction: a file that released a hold went out before the quiet one that replaced it.

**Fix.** A release names the cluster file under which it was signed, if that has any hold. Servers and rebuilds pass over it until they have that file, and `publish` fails.
In the other direction the cluster file must not show the quiet hold. So the sealed hold names the version, and `publish` sends that version only once seven servers have the hold. If `sealed-holds` is left behind against the advice of `release`, [no server has that hold](hold-that-no-honest-server-keeps.md).

**Options that lost.** To change only the order in `publish` does nothing for a wrong pair of files. To keep the sealed hold until `release` misses a public hold with another name or pattern.

**Cost.** A file that hands hosts over to a quiet hold needs seven servers. Servers of an earlier release still take a release alone.

**Tests.** `TestTheReleaseOfAQuietHoldWaitsForTheHoldThatReplacesIt` and `quiet-hold-after-a-public-one.txtar`, in `test/operator`.
