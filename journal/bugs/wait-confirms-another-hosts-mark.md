# `Wait` confirmed the mark of another host

Fixed.

**How it showed.** An emitter had two hosts. `Wait` on the first, with a mark of the second, returned a number at once, although that entry was only in memory.

**Found by** an independent tester, who read the code.

**Cause.** A mark was a bare sequence number, and every life counts from one.

**Fix.** A mark also has its host, and `Wait` returns an error for another's. One of an earlier run of the same life still holds if its entry was spooled. Otherwise its number may have been used again, and that is an error too.

**Cost.** A mark has 16 bytes in place of 8, and keeps its host from being collected.

**Test.** `TestAHostDoesNotConfirmTheMarkOfAnother` and `TestAMarkHoldsInTheNextRun`.
