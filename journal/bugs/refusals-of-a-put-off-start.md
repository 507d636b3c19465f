# A start on a full disk could end without sealing its count of refused entries

Fixed.

**How it showed.** An emitter started on a full disk during an outage, refused 100 entries, and was stopped. No later run sealed that count, which broke promise 13. The stream did show that time as not recorded.

**Cause.** Such a start [opens no epoch](starts-on-a-full-spool.md), and so had the count only in its memory.

**Fix.** Its stop first left the count in the spool's state. That served for some fifty stops and for no kill, and [a tally](refusals-without-room.md) has taken its place.

**Cost.** That of the tally.

**Test.** `TestTheRefusalsOfAStartThatWasPutOffAreSealed` and `TestTheRefusalsOfManyStartsThatWerePutOffAreSealedOnce`.

**Found by** someone whom this entry did not record when it was written.
