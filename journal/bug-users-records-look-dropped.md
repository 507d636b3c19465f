# Any user's journal records make false `dropped` findings

Open.

**How it shows.** Root and a user log by turns. All records come back, and the report says that some were dropped. That noise hides true losses.

**Cause.** `missingBefore` keeps a series of numbers for each `s=` of a cursor. But a user's file has an `s=` of its own, and shares the counter of the system's.

**What is left to try.** No fix has been built yet. Keep one series for each boot, and read again from the cursor before believing a gap. `TestRecordsThatAreMissingFromAJournalAreCounted` has two counters in one boot, and would have to change.

**Test.** `TestAUsersRecordsAreNotMissingFromTheSystemsJournal`. Expected to fail.
