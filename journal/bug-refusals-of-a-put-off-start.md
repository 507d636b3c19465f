# A start on a full disk could end without sealing its count of refused entries

Fixed.

**How it showed.** An emitter started on a full disk during an outage, refused 100 entries, and was stopped. No later run sealed that count, which broke promise 13. The stream did show that time as not recorded.

**Cause.** Such a start [opens no epoch](bug-starts-on-a-full-spool.md), and so had the count only in its memory.

**Fix.** Its stop leaves the count in the spool's state, which has room set aside, as the position of a source. The next epoch seals the count and forgets the source in one batch.

**Cost.** Each such stop takes a few hundred bytes of the state's room. The half of that room which frees a full disk is never used for it. So after some fifty such stops, with no byte free on the disk in between, the count is only logged. A kill loses it, as it does any count that is not yet spooled.

**Test.** `TestTheRefusalsOfAStartThatWasPutOffAreSealed` and `TestTheRefusalsOfManyStartsThatWerePutOffAreSealedOnce`.
