# Nothing is saved while the servers in a host's reach do not reach each other

Open.

**Kind.** Writes can stop.

**Effect.** A host that reaches seven honest servers saves nothing unless those also reach each other, directly or through a third site. Its entries wait in the spool.

**What to do.** Mend the links between the sites. `status` shows which servers hear each other.

**Breaks.** 40.

**Shown by.** `TestAHostThatReachesTenHonestServersSaves`.

**Found by** a review of the promises, whose words had been narrowed to allow it.

**Evidence.** Only that test shows it, and it was not tried on the programs. It is [the price of agreement](../agreement.md).

**Cause.** A server stores a record only once it is agreed (R9), and only servers carry votes.

**What is left to try.** Let the host or its relay carry the servers' connections to each other, as a third site does. To store without agreement would let thieves' rivals back in. No fix has been tried, and nothing shows that none is possible.

[A host's detour](cut-link-stops-a-sites-hosts.md) does not help, since servers never call hosts. A carried link would also bear the echoes of the whole fleet, over a host that may be stolen or stop at any moment.
So each host would have to carry signed votes for its own records alone, and signed word that they are stored (R41). That is a second protocol of agreement.
