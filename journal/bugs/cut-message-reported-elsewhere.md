# A range could lack the finding of a message that was cut short

Fixed.

**How it showed.** Two syslog connections ended within a message, a second apart. A range around the second had the shortened entry, and no finding.

**Cause.** A second `dropped` note is put off for ten seconds. Only a position brought it forward, and listeners have none.

**The first fix** gave a listener's notes the same budget of batches as the gaps of a journal: sixteen in ten seconds. The note is sealed before its message. At first it came after, and a range that ended with the message then lacked it.
Beyond the budget, a note went with the open batch. A rebuild placed it after that batch's entries, so a range that ended among them still lacked it. Other entries could also come between a note and its message.

**Fix.** A later note, of kind 12, says before which entries an input has dropped something. Both verifiers report each there. It serves the gaps of a journal too. A message that is cut short
gets one in the step that seals it, unless its note stands right before it.

Two other ways lost. To show a batch's notes in every range that overlaps it would have changed the reports of old evidence, and put findings where nothing is missing. A batch for each gap would have let any local user flood the servers with batches.

**Cost.** Up to sixteen more batches in ten seconds for each input in trouble, and the input's name for each further gap. What earlier releases sealed is reported as before.

**Test.** `TestClientsThatLeaveOrStay`, `TestARangeThatEndsAmongManyCutMessagesHasAFinding`, `TestEachDropBeforeAPositionIsInTheRangeThatHoldsIt` and `TestBothVerifiersPlaceADropAmongTheEntriesOfItsBatch`.

**Found by** an independent tester.
