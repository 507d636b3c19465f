# Many stolen hosts make a relay turn away others' largest batches

Open.

**How it shows.** On the smallest relay, some dozens of thieves that each hold as much as one large batch leave an honest host no room for such a batch. They can do that at every relay.
The host offers the batch again, and goes direct once it has stalled (R32), so this delays its entries and loses none.

**Cause.** A host [takes room](bug-thieves-fill-a-relay.md) only from one that holds more than it would itself.

**What is left to try.** A host with nothing open could take the room of the request that has waited longest. Thieves could then do the same to an honest host's batch, so it would need a least age. That has not been built.

**Test.** `TestManyStolenHostsLeaveAnotherRoomForTheLargestBatch`. Expected to fail.
