# Four peers that stalled made the other six servers give out hardly any key shares

Fixed.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** While four servers shook hands and then answered nothing, each of the other six waited three seconds for every host whose key shares it was asked for.
A round over 40 hosts ran out of time, blamed honest servers, and returned 16 to 24 of its 160 entries. All hosts were `incomplete`, as they should be.

**Breaks.** 22.

**Shown by.** `TestAnHonestServerThatStallsBesideThreeLiarsCostsARoundNoEntry`.

**Found by** that test, which was written to trace 3,677 `incomplete` hosts in [a run of the whole fleet](../where-the-time-goes.md).

**Cause.** A server that has not heard six peers for three seconds calls them before it opens a key share (R28). It counted a peer that had shaken hands as heard, and then waited for that peer's clock until the round's three seconds were over.
So the round was a success, and its news, which is good for three seconds from its beginning, was too old at once. Only a failure earns a rest.

**Fix.** A peer counts only if it has answered within the round.

**The fleet's run.** A server that is merely behind counts among the seven, so that was not the cause, as we had first supposed. Beside three liars, an honest server that stalls for 15 s gives the run's very finding, with all entries rebuilt.
That is a fourth fault, and `incomplete` is then the true answer. This bug spread such a stall to the other servers. The lab gives each host one try, where `rebuild --all` gives it a second, and that outlasts a stall of 15 s.
The run's logs were not kept, so we cannot show that a server stalled in it.
