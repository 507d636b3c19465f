# A liar who has cuts from before a quiet hold can have a rebuild call held entries expired

Open. It is what remains after [the servers' fix](outdated-cuts-can-be-handed-in.md).

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If cuts were signed before a quiet hold and a lying server has their file, a rebuild reports those entries as `expired`, although the honest servers keep them. Place the hold without `--quiet` to read them.

**Breaks.** 47.

**Shown by.** No marked test yet.

**Found by** a review of that fix. It was only read.

**Cause.** A rebuild knows only the holds of the cluster file, so one copy of such a cut is enough for it.

**What is left to try.** A rebuild could ask for the sealed holds, and treat those cuts as contested. Evidence would have to carry them too, which changes its format and the second verifier.
