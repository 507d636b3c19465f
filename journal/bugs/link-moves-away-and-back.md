# A link that moves away and back during a stop hides a log

Open.

**Effect.** If a followed link leads to another file and then back while the emitter is down, the lines of that file are not read, and there is no finding.

**Breaks.** 10.

**Kind.** Lines can be lost before they are sealed.

**How it showed.** It was seen in one run.

**Found by** an independent tester.

**Cause.** A start finds the same file under the name as before, and a position records nothing of the link itself. No fix has been tried.

**Shown by.** No test yet.
