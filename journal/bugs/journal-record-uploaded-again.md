# A journal record that was uploaded again could be repeated without a finding

Fixed.

**Found by** the developer of [the fix for containers](containers-late-records.md).

**How it showed.** A collector removed a machine's journal file after it was read, and the machine uploaded its records again. They were in the stream twice, and the rebuild was intact with no `source` finding. Nothing was lost.
The same happened if they were sent again into the same file.

**Cause.** A copy is known only by its original, which has to be in another series of the journal and of the cursor's boot. A position may hold no hash of a record, since a thief could test guesses against it.

**Fix.** A machine uploads in order. So the position keeps the date of each machine's last record, and a `dropped` note without a count is sealed where an upload goes back before it. The records are still read again, since nothing proves that they are copies.
An upload that is merely behind the others gets no note.

**Cost.** A machine whose clock is set back gets such a note too, once. A position has up to 24 bytes more for each machine, and tells a thief when its last record was written.

**What that left.** The dates get only the room that the numbers leave in a position: enough for about 90 machines. With more, a start forgets some, and a run remembers 512. A machine that is forgotten can repeat records without a note.
So can one that sends only the records of its very last instant again into the same file, which looks just like equal records that came in together. Records without `_MACHINE_ID`, which journald always sets, are judged only where a new series begins.

**The rest of the fix.** [Each series and each machine now has a position of its own](../journal-files.md). Beyond 4,096 machines the quietest is forgotten, and that is sealed as a note. The same change ended a second fault: a collector of some hundred machines had no room for its numbers, and passed over late records at each start.
A record without `_MACHINE_ID` now gets the note too, if its date goes back and its series has an equal record before it. [Records of the very last instant](last-journal-record-uploaded-again.md) are a bug of their own.

**Tests.** `TestARecordThatIsUploadedAgainAfterItsOriginalIsGoneIsNotRepeatedInSilence`, `TestRecordsWithoutAMachineThatAreSentAgainAreNoted` and `TestACollectorOfManyMachinesMissesNoLateRecordAndNoRepeat`.
