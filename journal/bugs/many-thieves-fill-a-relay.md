# Many stolen hosts made a relay turn away others' largest batches

Fixed.

[A host that looks just like the thieves](relay-cannot-tell-a-host-from-thieves.md) is still turned away.

**How it showed.** On the smallest relay, some dozens of thieves that each held as much as one large batch left an honest host no room for such a batch. They can do that at every relay.
The host offers the batch again, and goes direct once it has stalled (R32), so this delayed its entries and lost none. With a real relay and 60 thieves, a batch was turned away six times.

**Cause.** A host [took room](thieves-fill-a-relay.md) only from one that held more than it would itself. So thieves kept their room for ever, and those with smaller batches drove a larger one out.

**Fix.** To keep the room a thief has to hold it, and an honest host does so only until a save. So the relay keeps an average of what each connection has lately held, and the host with the highest gives way.
Nobody takes from a host whose average is under half of its own. And for one large request, a host takes from any whose average is over twice its own, whatever the sizes.
A new connection begins with the average of a host that has held the largest batch all along, so calling again gains nothing.

That last way to take room is open only while the relay has saved something within a second, in the last five. In an overload, honest hosts would otherwise drive each other out in turn, and none might last until a save.

The first version let a thief who had been idle size his request so that only the honest host held more, and drive that one out while the other thieves kept their room.
So while saves are quick, a host that has lately held over twice as much as the loser gives way in its place (`TestAnIdleThiefCannotAimAtAHostWhileOthersKeepTheRoom`).

**Cost.** Each request takes two more looks at the clock and two powers, which has not been measured. While memory is short, a host that has only just connected, or that keeps large batches open
about as much as each thief does, still has to wait or go direct. One that has only just connected is also the first to lose what it has beyond its even share, however little that is. So does one on a relay that has no quick saves at all.

**Tests.** `TestManyStolenHostsLeaveAnotherRoomForTheLargestBatch` and `TestHostsWithEqualBatchesKeepTheirRoomWhileSavesAreSlow`, on a fake clock. Each part of the rule has a case that fails without it.

**Found by** someone whom this entry did not record when it was written.
