# After four servers had lost their keys, nothing from before ever expired

Fixed.

**Found by** an independent tester.

**How it showed.** Four servers were replaced with new keys and empty disks. After five retentions no earlier life had been cut, `status` still said AT RISK, and `registrar reinstall` of a host that had stopped before exited with 3.

**Cause.** Offers under a lost key were stored (R52), but repair and replay refused the same epochs. So only six servers held them, and a cut or a notice takes seven.

**Fix.** Repair and replay store such an epoch as intake does, and note it in the same set, which keeps the server `lacking` until the epoch has gone. The separate error and the set of unrepairable epochs are gone.
The shares also serve the repair of other servers.

**Cost.** Such a server fetches and keeps a past that it cannot open. In the first moments after its start it is behind, and not yet `lacking`.

**Test.** `TestServersWithoutTheirOldKeysRepairThoseEpochsAndAreLackingUntilTheyAreCut` and `TestAServerThatIsReplayedAnEpochWhichItCannotOpenIsLacking` in `internal/server`.
