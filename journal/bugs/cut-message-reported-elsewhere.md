# A range can lack the finding of a message that was cut short

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** After sixteen such troubles of one listener in ten seconds, a further one is reported at the end of its batch. A range that ends within that batch does not show it.

**Shown by.** `TestARangeThatEndsAmongManyCutMessagesHasAFinding`.

**How it showed.** Two syslog connections ended within a message, a second apart. A range around the second had the shortened entry, and no finding.

**Cause.** A second `dropped` note is put off for ten seconds. Only a position brought it forward, and listeners have none.

**Fix.** A listener's notes have the same budget of batches as the gaps of a journal: sixteen in ten seconds. Beyond it, a note without a count goes with the batch that is open, and the count follows later.
The note is sealed before its message. At first it came after, and a range that ended with the message then lacked it.

**What is left.** A rebuild places a batch's notes after its entries, and leaves them out once the range's end is passed. It should show them in every range that overlaps the batch. That is a change of the verdict's rules, and holds for refusals too.

**Cost.** Up to sixteen more batches in ten seconds for each listener in trouble.

**Test.** `TestClientsThatLeaveOrStay`.

**Found by** an independent tester.
