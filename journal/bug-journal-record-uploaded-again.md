# A journal record that is uploaded again can be repeated without a finding

Open.

**How it showed.** A collector removed a machine's journal file after it was read, and the machine uploaded its records again. They were in the stream twice, and the rebuild was intact with no `source` finding. Nothing was lost, and the two entries have the same times and boot id.

**Cause.** A copy is known only by its original, which has to be in another series of the journal and of the cursor's boot. A position may hold no hash of a record, since a thief could test guesses against it.

**What is left to try.** No fix has been built. A note for every late record without an original would be false for each upload that is merely behind. A position could keep the last monotonic time of each machine and boot, and a record before that could get a note.

**Test.** `TestARecordThatIsUploadedAgainAfterItsOriginalIsGoneIsNotRepeatedInSilence`, which is expected to fail.

**Found by** the developer of [the fix for containers](bug-containers-late-records.md).
