# A server refuses the cut of an honest host, for numbers that nothing has taken

Fixed.

**How it showed.** A walk had reached an honest host's epoch, and still counted that epoch's first number as taken. The server then gave no consent there, and the asker fell back
to an earlier epoch. It took a file that ends in the middle of the proposed epoch, and another that has the rest of it and something young. Nothing was deleted early.

**The cause.** A server [consents to no checkpoint](thief-replaces-saved-entries.md) that starts at a number which an earlier epoch has used. It took the numbers of a summary for those of earlier epochs.
But a summary has the highest number of whole files, and those may reach into later epochs.

**The fix.** Only the epochs that the walk sees one by one count. The last epoch of every stretch is among them, and has the stretch's highest number.

**What it cost.** Nothing.

**Tests.** `TestASummaryTakesNoNumbersFromTheEpochAfterIt` and `TestSummariesDoNotChangeWhichNumbersAreTaken`.

**Found by** someone whom this entry did not record when it was written.
