# A run over the fleet says `intact` when its time for disputed ends runs out

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If seven servers have lost a host's tail, and the distant others have about a thousand disputed ends, a run over the fleet can call that host `intact`. A rebuild of it alone finds the loss.

**Breaks.** 18, 19, 28.

**Shown by.** `TestALongRunHearsALostTailBehindManySlowDisputedEnds`.

**Found by** a review.

**Evidence.** Only that test shows it, and it was not tried on the programs. The thousand is arithmetic for a round trip of 240 ms. In the test, 199 hosts that are slow to read are enough.

**Cause.** A server whose allowance is used up gets [5 s to show all its disputed ends](thief-uses-up-a-distant-server.md). An end that it has listed, and not shown by then, counts for nothing.

**What is left to try.** When the time runs out, rebuild each host with a listed and unheard end alone, or call it `incomplete`. No fix has been tried.
