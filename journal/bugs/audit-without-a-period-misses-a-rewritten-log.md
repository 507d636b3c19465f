# `audit` without a period, and `hosts`, do not name a rewritten log

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If a log is rewritten during a stop, they name only the stop, and do not say that they have not looked further. A rebuild finds it.

**Shown by.** No marked test yet.

**Found by** an independent tester.

**Cause.** They read only headers, and the note is inside a batch.

**What is left to try.** Open the first epoch after each stop, or say what was not looked at. No fix has been tried.
