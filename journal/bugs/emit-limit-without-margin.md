# An emitter's limit on its heap left no margin within 64 MB

Fixed.

**How it showed.** `TestThreeServersGetLittleOfAnEmitter` allows 64 MB. Its cases peaked at 51 to 60, and on a starved machine one passed 64.

**Cause.** The collector's limit was 42 MiB, and the program's own pages have grown to 23 MB. An emitter whose heap reached that limit had 62 MB, and the limit is soft.
It usually stayed lower only because the collector ran earlier, at twice what was in use, which on a starved machine it does not manage.

**Fix.** The limit is 30 MiB. It still rises with what stays in use.

**Cost.** An emitter that takes lines as fast as it can collects a little more often.

**Test.** `TestAnEmitterWhoseHeapReachesItsLimitKeepsWithinItsMemory`, in `emitter`.

**Found by** someone whom this entry did not record when it was written.

**Since then.** On one core that test peaked at 52 to 54 MB, and at 63 to 66 with the old limit (ten runs each). That was [not the whole cause](starved-emitter-passes-its-memory.md), and the limit is now 24 MiB.
