# Another live log is sealed under a followed log's name

Open.

**Effect.** New lines of `access_log_8080`, which nobody follows, are sealed as those of `access_log`, if that is the younger file.

**Breaks.** 72.

**Kind.** A verdict can mislead, or say less than it could.

**How it showed.** A line was added to the other log after the first start.

**Found by** an independent tester.

**Cause.** Its name fits that of a rotated file, which is read from its end in case a writer still has it open. No fix has been tried.

**Shown by.** No test yet.
