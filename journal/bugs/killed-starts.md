# On a disk with no room, a start that is killed while it makes a lost catalogue again begins anew

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** With under 64 MiB free, a server that is killed while it makes a lost catalogue again begins anew each time.

**What to do.** Give a start all the time that it needs, as the server's unit does.

**Breaks.** 42, 44.

**Shown by.** `TestStartsThatAreKilledComeToAnEndInTheLastRoom`.

**Evidence.** Only a test of the store shows what is left, and it was not tried on the programs. This page once called it a limit, but the argument below holds only with no room at all, and nowhere else to write.

**How it showed.** Three starts that were each killed after 13 s all listed the same 26 of 40 segments. With room, the second start finished. systemd killed a start after 90 s.

**Cause.** With less than a quarter of the reserve free, the catalogue was kept in memory, so its progress could not be saved.

**What is fixed.** The server's unit has `TimeoutStartSec=infinity`, so systemd no longer kills a start. The catalogue now uses the disk down to a sixteenth of the reserve, which is 64 MiB, and the case that showed the bug passes.
It also stops there if it gets there while it is being made. It used to go on to the last byte, which left no room for the cuts, without which nothing expires.

**What is left.** Below that, no progress is kept. With no room at all no fix is possible: a start that can write nothing leaves the disk as it found it, so the next one does the same.
Under another supervisor, give a start all the time that it needs, or free some room.

**Cost.** systemd no longer ends a start that hangs.

**Test.** `TestTheServersUnitGivesAStartAllTheTimeThatItNeeds`, `TestACatalogueThatIsMadeAgainLeavesRoomForTheCuts`, `TestStartsThatAreKilledStillMakeALostCatalogueAgain`,
and for the limit `TestWithNoRoomAtAllAKilledStartCostsOnlyItsTime`, in `internal/server/store`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.

**In detail.** With less than 64 MiB free, a start that is killed while it makes a lost catalogue again begins anew. The server's unit gives a start all the time that it needs, and any other supervisor must too.
