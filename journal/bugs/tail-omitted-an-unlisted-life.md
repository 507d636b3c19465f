# `tail` said nothing of a life that had expired and was no longer listed

Fixed.

**Found by** an independent tester.

**How it showed.** A host wrote while the feed was down, and expired. A retention later, `tail --once` exited with 0 and named nothing. That breaks promise 135. A running tail whose receiver was down so long missed even a life that was still listed.

**Cause.** The date up to which lists leave lives out was a getter, which `tail` never called. And a running tail found new lives only by their ends, which a life that is cut whole does not have.

**Fix.** That date comes with each list of lives. The cursor keeps the time of its last complete list, and the names in it. If the date reaches that time, an `expired` finding for the host `*` is delivered before the time moves on.
A running tail takes a life that four servers name, even without an end, and lists the lives every ten minutes. A cursor of 7989df8b lacks the new time, and its `complete_up_to` stands in.

**Cost.** One more list from each server in ten minutes, and a new field in the cursor, which earlier releases ignore.

**Test.** `TestATailSaysOnceThatLivesAreNoLongerListed` and `TestARunningTailNamesALifeThatHasComeAndGoneUnseen`.
