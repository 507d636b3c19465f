# Under fast rotation and restarts, lines of a pattern come out of order

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** With a pattern that also fits the rotated files, such as `app.log*`, fast rotation and restarts can seal lines in another order than they were written in. That has always come beside findings.

**What to do.** Follow the log by its own name.

**Breaks.** 10.

**Shown by.** No marked test, since its cause is not known.

**Found by** an independent tester.

**Evidence.** It showed in four of eight runs, with logrotate's `nocreate`. No line was lost.

**What is left to try.** Trace in which order a start reads the files that a pattern finds.
