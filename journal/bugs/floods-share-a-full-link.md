# A flood gets a quarter of a link that the other hosts alone would fill

Limit. [The limits](../../docs/limits.md#what-cannot-be-told-apart) state it, and its test demands the answer that is true of both histories.

**Effect.** A flood gets up to a third of a link that the other hosts alone would fill, since a relay cannot tell it from a busy host.

**Breaks.** 14.

**Shown by.** `TestAFloodTakesAtMostAThirdOfALinkThatQuietHostsFill`.

**How it shows.** A hundred quiet hosts each have a batch waiting for one server, and another host floods. Eleven of the flood's batches go ahead of quiet ones. So the flood slows other hosts, by up to a third.
It takes a link that is overloaded without the flood, and loses nothing. This has been shown on the relay's dispatcher, and not with real processes.

**Cause.** A relay calls a stream loud by what it has on its way, and cannot tell a flood from an honest host that is busy. All loud streams together are owed a quarter of a full link, and a third once the relay has [a backlog beyond its horizon](../horizon.md).

**What is left to try.** To serve quiet streams first without that share would pass the test. That is how it once was, and [honest busy hosts then got next to nothing and refused entries](../small-machines.md),
which is worse. `TestALoudHostGetsAPartOfALinkThatQuietHostsFill` forbids it. A fix needs something else to tell the two apart, such as an allowance that is close to what each host needs. None has been built.

**No fix is possible** that keeps promise 64 too, if these two histories hold. In both, a hundred quiet hosts fill a link, and one more sends the same ciphertext at the same times, within the same allowance.
In the first it is an honest, busy host, and promise 64 gives it a quarter of the link. In the second it floods, and promise 14 gives it nothing, since each of its bytes delays a quiet host.
Relays and servers cannot read entries, and a stolen host signs whatever an honest one does. So they act alike, and one promise breaks. Only the operator knows more, and can say so by an allowance.

**Found by** a reviewer of the promises.

**The argument was checked** by an independent tester, by reading. It is sound.
