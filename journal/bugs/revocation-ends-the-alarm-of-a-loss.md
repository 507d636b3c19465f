# A revocation and a restart end the alarm about a stream's lost end

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If four disks have lost the end of a life's stream, and that life is revoked, the servers stop reporting the loss at their next start. `status --wait` then gives a full margin. A rebuild still says `damaged`.

**Breaks.** 39.

**Shown by.** No marked test yet.

**How it showed.** Seven servers reported entries 11 to 110 as lost. After `revoke host` and a restart none did. That was one run, and a control without that revocation kept the alarm.

**Cause.** By reading, `SignedEnd` in `internal/server/repair/thin.go` ignores a revoked life's headers, so that a thief cannot raise the alarm for ever. What was proven earlier is only in memory.

**What is left to try.** Keeping proven ends in the data folder until they are back or accepted, and letting one acceptance cover all later numbers of a revoked life.

**Found by** an independent tester of the search for lost entries.
