# Any user's journal records make false `dropped` findings

Fixed.

**How it showed.** Root and a user logged by turns. All records came back, and the report said that some were dropped. That noise hid true losses: in a rotation, `journalctl --follow` can pass records over.

**Cause.** `missingBefore` kept a series of numbers for each `s=` of a cursor. But a user's file has an `s=` of its own, and shares the counter of the system's.

**Fix.** A record is missing only if the numbers skip both in its series and in its boot, which is journald's own rule for giving them out. A gap is believed only after a second reading from the cursor, which finds what was passed over.

**Cost.** A series that begins after its first number, or that skips between two boots, now counts too. So a first start on a journal whose old files were deleted may say so.

**Test.** `TestAUsersRecordsAreNotMissingFromTheSystemsJournal`, and the cases `users`, `user-file-gone` and `rotating` of `TestInputsWithARealJournald`. `TestRecordsThatAreMissingFromAJournalAreCounted` had two machines with one boot, and now gives each its own.

**Found by** someone whom this entry did not record when it was written.
