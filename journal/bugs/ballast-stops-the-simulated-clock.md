# The ballast's lock could stop the simulator's clock

Fixed.

**Found by** `TestSchedules`, in which seed 94 hung each time.

**Cause.** A ballast wrote and synced under a `sync.Mutex`. Once a second writer waited for it beside a slow disk, the simulated clock could not move. Real servers only waited.

**Fix.** It takes a `gate.Lock`, as [the simulator's rules](../../docs/simulator.md) demand.

**Test.** That seed, for as long as it draws the same schedule.
