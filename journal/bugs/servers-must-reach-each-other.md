# Nothing is saved while the servers in a host's reach do not reach each other

Open.

**Kind.** Writes can stop.

**Effect.** A host that reaches seven honest servers saves nothing unless those also reach each other, directly or through a third site. So while one site is down, one broken pair of servers stops all writes, even within a site. Its entries wait in the spool.

**What to do.** Mend the links between the sites. `status` shows which servers hear each other.

**Breaks.** 40.

**Shown by.** `TestAHostThatReachesTenHonestServersSaves` and `TestTwoServersOfOneSiteReachEachOtherThroughAThird`.

**Found by** a review of the promises, whose words had been narrowed to allow it.

**Evidence.** An independent tester showed the broken pair on the programs: nothing was saved for the 40 s of the cut. The rest is [the price of agreement](../agreement.md).

**Cause.** A server stores a record only once it is agreed (R9), and only servers carry votes.

**What is left to try.** For a broken pair, take sites out of detours: call any needed peer that is silent through any peer that hears it. For the rest, let the host or its relay carry the servers' connections to each other, as a third site does. To store without agreement would let thieves' rivals back in. No fix has been tried, and nothing shows that none is possible.

[A host's detour](cut-link-stops-a-sites-hosts.md) does not help, since servers never call hosts. A carried link would also bear the echoes of the whole fleet, over a host that may be stolen or stop at any moment.
So each host would have to carry signed votes for its own records alone, and signed word that they are stored (R41). That is a second protocol of agreement.
