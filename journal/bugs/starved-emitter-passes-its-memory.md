# An emitter on many starved cores can pass its 64 MB

Open.

**Kind.** Writes can stop.

**Effect.** An emitter that works flat out on a badly overloaded machine with many cores can briefly take more than 64 MB, so a hard limit of that size could kill it.

**Shown by.** No marked test, since none fails every time.

**How it shows.** `TestAnEmitterWhoseHeapReachesItsLimitKeepsWithinItsMemory` turns the collector off until the heap is at its limit. With 25 cores, a low priority and a load of 280, its emitter peaked
at 48 to 55 MB, and once in twenty runs at 74. With 32 threads on those cores, 8 of 26 runs reached 60, and the worst 78. With the collector's usual setting, as users have it, 28 runs under that load peaked at 48 to 50.

**Cause.** Go's limit on memory is soft. We infer that the program goes on allocating while a thread of the collector waits for a core. With eight threads, twenty runs peaked at 51 to 53.

**What is left to try.** Giving `emit` at most eight cores. We have not timed that.

**Found by** repeating the tests.
