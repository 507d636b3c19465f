# A quiet hold keeps the alert `ExpiryOverdue` on

Open.

**Kind.** Security.

**Effect.** A quiet hold keeps `ShardWitnessExpiryOverdue` on after a good expiry. The alert then hides a real lapse, and hints at the hold.

**Shown by.** No marked test yet.

**Found by** an independent tester.

**Evidence.** It was shown on the programs, twice. The alert was pending just after an expiry, and the tester did not wait for its two hours.

**Cause.** `countOverdue` counts the lives that could have been cut, and a server cannot know of a quiet hold.

**What is left to try.** Alert on the age of the newest cut. No fix has been tried.
