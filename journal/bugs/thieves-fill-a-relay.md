# A few stolen hosts made a relay turn away others' large batches

Fixed.

**How it showed.** Three thieves left an honest host no room for a batch of 256 KiB.

**Cause.** An even share of a relay's memory is less than one batch, and a request without room was refused, whoever held the rest.

**Fix.** A host that finds no room takes it from the host that holds most, if that holds more than it would itself. That host's newest requests are dropped, and it is told
just as if they had found no room. Waiting for memory would not do: the servers keep a thief's junk unanswered, and a relay that reads nothing echoes no pings.

**Cost.** An honest host with a large backlog can have a request turned away that the relay had taken, and sends it again.
By size alone, on the smallest relay about a hundred thieves still left no room for a batch of 256 KiB, and about 25 none for one of 1 MiB. That [has been fixed since](many-thieves-fill-a-relay.md).

**Test.** `TestAFewStolenHostsLeaveAnotherRoomForOneBatch`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
