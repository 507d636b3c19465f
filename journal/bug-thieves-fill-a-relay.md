# A few stolen hosts make a relay turn away others' large batches

Open.

**How it shows.** Three thieves leave an honest host no room for a batch of 256 KiB.

**Cause.** An even share of a relay's memory is less than one batch, and a request without room is refused.

**What is left to try.** No fix has been built yet. The relay should wait for memory, in turn by host.

**Test.** `TestAFewStolenHostsLeaveAnotherRoomForOneBatch`. Expected to fail.
