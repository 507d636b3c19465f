# Some rotations within a pattern reorder a log's lines

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** A log's lines can be sealed out of order, with no finding, if it is rotated during a stop or a pause to a name that its pattern matches too. That takes a name without digits, or two rotations. No line is lost. Follow such a log by its name.

**Shown by.** No marked test yet.

**How it showed.** Under `*.log`, `latest.log` was moved to `previous.log` during a stop, and the lines came as 0, 2, 1. Release 93b3c97c kept that order, so this case is a regression.
After two rotations to dates they came as 0, 1, 3, 2, and that release reordered them too. Each showed in two runs of two.

**Cause.** By reading, a follower keeps its old file only if the new name looks like a rotation's, with a digit or `.old`. A file between two rotations gets a follower of its own, for which nothing waits.

**Found by** an independent tester of the fixes for patterns.
