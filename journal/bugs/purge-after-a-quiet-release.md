# A purge freed nothing after the release of a quiet hold

Fixed.

**Found by** an independent tester.

**How it showed.** A quiet hold kept a purge waiting. The runbook's `release`, `purge` and `publish` all exited with 0, and the store stayed at 2,104 KiB, where a public hold left 52.

**Cause.** The second `purge` changed nothing in the cluster file, and the servers would hear of the release only at the next expiry.

**The first fix.** A sealed hold suspends only orders that are no later than itself, and `purge` gives a repeated order a date after all released holds. `release` says how to free the room at once.
We did not just add `sealed-holds` to the runbook, since its earlier steps must keep working.

**Fix.** That took a later order for proof of the release, but [an authority that has forgotten the hold](disk-image-forgets-a-quiet-hold.md) signs the same order.
So the runbook now carries `sealed-holds`, and `purge` says so. If it is left behind, `publish` exits with 3, and says that the purge is not carried out.

**Test.** `TestAPurgeThatIsOrderedAgainWaitsOnlyForTheRelease`.
