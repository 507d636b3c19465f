# A burst late in an outage is taken for a flood

Fixed.

**How it showed.** An input sent 100 KiB a second for 100 s of an outage, and then 5 MB at once. 98 of those 100 datagrams were refused, with nine tenths of the buffer free.

**Cause.** The [limit on a flood](flood-in-an-outage.md) counted all that an input had in the buffer. So in a long outage every steady input used up its part, and could have no burst.

**Fix.** Only what an input brings beyond its usual rate counts, and that drains while it stays below. A flood gets as much as before.

**Cost.** None that is known.

**Test.** `TestABurstLateInAnOutageIsNotTakenForAFlood`.

**Found by** someone whom this entry did not record when it was written.
