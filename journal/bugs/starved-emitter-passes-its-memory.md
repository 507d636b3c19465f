# An emitter that worked flat out could pass its 64 MB

Fixed.

**How it showed.** `TestAnEmitterWhoseHeapReachesItsLimitKeepsWithinItsMemory` turns the collector off until the heap is at its limit, and allows 60 MB. With 25 cores, a low priority and a load of 280,
its emitter peaked at 48 to 55 MB, and once in twenty runs at 74. With 32 threads on those cores, 8 of 26 runs reached 60, and the worst 78. The test was then given one core.
On another machine it failed even so, in eight runs of eight, at 61 to 72 MB.

**Wrong guess.** We had put it all down to Go's limit on memory being soft. But the collector's trace showed 20 to 39 MB *in use*, under a limit of 30 MiB. No collector can keep that limit.

**Cause.** There were three.

- Each stage of a batch had a bound, and nobody had added them up. Shares take two and a half times a batch's bytes. So 4 MiB before the spool were 10, and 4 more in the spool's buffer.
  The cache kept 8 MiB of a backlog's *newest* batches, while 10 MiB of its oldest were read back to be sent.
- The program's own pages took 29 MB on that machine, where we had counted on 23. With a limit of 30 MiB, that alone is 60 MB.
- The program goes on allocating while a thread of the collector waits for a core.

**Fix.** What one host keeps in use now fits below the limit. A caller that can wait runs 1 MiB ahead of the disk. The cache has 5 MiB, which also bounds the direct route's
open offers, and a batch is cached only if all that is ahead of it fits too. The limit is 24 MiB. `emit` uses at most four cores.

| Threads | Peak in MB, on a busy machine (ten runs) | On three cores beside twelve busy loops (six to nine runs) |
|---|---|---|
| 1 | 46 to 47 | 47 to 48 |
| 4 | 46 to 47 | 46 to 48 |
| 8 | 44 to 46 | 46 to 49 |
| 32 | 43 to 48 | 48 to 58 |

We did not try to use the shares' buffers again. That would end the garbage, but one mistake in it would send wrong shares.

**Cost.** One host without relays has 2 MiB open in place of 4, which is 20 MB/s if a save takes 100 ms. An emitter of many hosts has 11 MiB less of cache.

**Test.** `TestAnEmitterWhoseHeapReachesItsLimitKeepsWithinItsMemory`, in `emitter`, on one core and on all.

**Found by** repeating the tests.
