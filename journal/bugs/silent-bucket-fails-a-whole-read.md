# A bucket that is silent for one object fails a server's whole read

Open for an epoch that lies in several objects, and for a rebuild that meets many such epochs. It is fixed for a rebuild that meets a few.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** If a bucket fails one object, that server withholds the other parts of the epochs in it. A rebuild gets the other epochs, unless the failing ones use up its time.

**What to do.** Ask for the rest with `--from`.

**Breaks.** 4.

**Shown by.** `TestManySilentObjectsHideNoLaterEpoch`.

**Found by** a review of [the fix for refused objects](refused-object-hides-its-neighbours.md).

**Evidence.** The part about rebuilds was shown on a simulated clock. We had also read that repair loses the epochs around the object. It does not, since it asks for each alone, as `TestAnObjectThatFailsHidesNoOtherEpochFromRepair` shows. An epoch that lies in two objects was not tried.

**Cause.** Each further object could cost another wait, and repair takes an answer that has ended for all that the server holds.

**Fix.** A rebuild asks epoch by epoch after a read that has failed, as it did after one that was too slow. `TestAnObjectThatCannotBeReadHidesNoOtherEpoch` shows that.
It stops once the server has wasted its allowance. Without that, 448 epochs of a server that could read nothing took 98 s.

**What is left to try.** Let an answer name what it leaves out, so that the caller can ask for the rest.
