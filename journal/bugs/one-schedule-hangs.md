# One schedule of the simulator hung

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** In one of 4,750 simulated schedules the clock stood still. It is not known whether the product or the simulator is at fault.

**Shown by.** `bin/sim -replay 4103765`, at e34ad817. It has no marked test yet.

**Cause.** It is not traced. The simulator says that a goroutine spins, or waits for a mutex whose holder sleeps. One replay of it had not ended after 45 s.

**Found by** the schedules after the last change.
