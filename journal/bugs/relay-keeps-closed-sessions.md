# One silent server and one stolen host could exhaust a relay's memory

Fixed.

**How it showed.** After 300 calls of one host, a relay with a limit of 512 MiB held 620, with no host connected. One server echoed pings and answered nothing else.

**Cause.** The connection to that server pointed to every stream that had a request for it, and each stream to its session, with a buffer of 2 MiB.

**Fix.** A closed stream forgets its owner and its waiting requests. Each tick takes the tracks that have nothing to send out of the lines.

**Cost.** A relay looks at each waiting track once a second.

**Test.** `TestAHostThatHasHungUpTakesNoMemoryWhileAServerIsSilent` and `TestOneLiarAndOneStolenHostCannotTakeARelayPastItsMemory`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
