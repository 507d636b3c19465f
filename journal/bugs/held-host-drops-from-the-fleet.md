# A search left out a held host whose whole cut was old

Fixed.

**Found by** an independent tester.

**How it showed.** A server was down, so the whole cut of a revoked host only hid, and a hold overtook it. A retention later, `rebuild` still gave that host's entries. But `search`, `hosts`, `audit` and `rebuild --all` left it out, and exited with 0. That breaks promises 27, 28 and 80.

**Cause.** `listedStreams` dropped a life by the date of its whole cut, even if that cut was suspended.

**Fix.** A server lists such a life for as long as its cut has not erased, and it has any of its epochs. The first condition alone was not enough: a quiet hold can suspend all cuts together, and every life that ever expired would have come back into the lists.

**Cost.** The lists are the servers', so they have to be upgraded.

**Test.** `TestAHeldLifeStaysListedHoweverOldItsCutIs` in `internal/server`.
