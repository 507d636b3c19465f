# A quiet hold reported success while signed orders could still delete what it covered

Fixed.

**Found by** an independent tester.

**How it showed.** After `expire sign`, `hold --quiet` said that the hold was in force and that there was nothing to publish. `expire publish` then deleted the held entries. That breaks promise 46.

**Cause.** `expire publish` goes by the cluster file, which a quiet hold left alone.

**Fix.** If cuts were signed under the current file, or a restored authority may have forgotten some, the hold signs a successor that changes nothing. It says that it is not in force against them until that is published.
A purge stands in the cluster file under its host's name, so nothing can suspend it quietly. The hold is then placed, but exits with 3 and says how to suspend the purge.
[An intruder who has the file of cuts](outdated-cuts-can-be-handed-in.md) is another matter.

**Cost.** The authority cannot know which cuts are published, so most quiet holds now sign that version, unless a revocation has just made one. Hosts see it, and may guess at a hold, though not on whom.
For that reason this fix was turned down at first. A loss is worse than a hint, so promise 75 now allows that version. The exit code 3 also comes for a purge that was carried out long ago.

**Test.** `TestAQuietHoldStopsCutsThatAreNotYetPublished` and `quiet-hold-after-a-purge.txtar` in `test/operator`, and `TestAVersionIsSignedOnlyIfThereMayBeCutsToOutdate` in `internal/authority`.
