# On a nearly full disk, a start that is killed while it makes a lost catalogue again begins anew

Open.

**How it showed.** Three starts that were each killed after 13 s all listed the same 26 of 40 segments. With room, the second start finished. systemd killed a start after 90 s.

**Cause.** With less than a quarter of the reserve free, the catalogue is kept in memory, so its progress cannot be saved.

**What was tried.** The server's unit now has `TimeoutStartSec=infinity`, so systemd no longer kills a start. Progress cannot be kept on a disk that has no room for it. Under another supervisor, give a start all the time that it needs, or free some room.

**Cost.** systemd no longer ends a start that hangs.

**Test.** `TestTheServersUnitGivesAStartAllTheTimeThatItNeeds`, and `TestStartsThatAreKilledStillMakeALostCatalogueAgain` (tag `slow`), whose case with a full disk is expected to fail, in `internal/server/store`.
