# A vacuum of the journal right after a rotation can report a loss that is none

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If a journal file is rotated and vacuumed between two looks of the emitter, and the last record before that was another user's, a `lost` finding is sealed although no record is missing.

**Shown by.** `TestAVacuumRightAfterAUsersRecordCausesNoNote`.

**Cause.** The vacuum empties the file before the emitter has seen where it ends. Only the next file's first number can then show that it had no more, and that skips the numbers of the other user's records.

We did not let those records excuse the skip. After a restart, journald can give one number to records in two files, so a true loss could then go without a finding. A fix must also show that journald was not restarted.

**Found by** the developer of [the fix for the other false findings of a vacuum](vacuumed-journal-passes-for-damage.md).
