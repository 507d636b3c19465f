# A client that closed its sending side never got 200

Fixed.

**Kind.** Writes can stop.

**Effect.** Without a key, `socat` and `nc -N` got 503 each time, and each retry that it asked for was stored again.

**Breaks.** 79.

**Shown by.** The case `halfway` of `TestWhatIsSealedIsWhatWasPosted`, and `TestAClientThatClosesItsSendingSideInAnOutageIsStoredOnce`.

**Found by** an independent tester.

**Cause.** A client that has gone and one that only waits both send a FIN.

**Fix.** The two differ once something is written to them. Every answer begins with `H`, so that byte is sent ahead, and only a reset counts as gone. A try is confirmed only while no equal request has taken it over.

| Option | |
|---|---|
| Always wait, and answer 200 | A client that has timed out would be confirmed unheard, and its retry stored again. |
| Send `100 Continue` as the probe | HTTP/1.0 does not allow it, and scripts that read the first line would take it for the answer. |
| **Send the first byte of the answer** | Chosen. |

**Later.** A distant client's reset takes a round trip, so its FIN still gave false findings. The emitter [now waits for the reply](waiting-clients-get-503.md).

**Changed tests.** Four tests had used a half-close to stand for a client that has left, and three of them demanded the 503. They now close the connection.
`TestClientsAreConfirmedWithoutCopiesAlthoughSavesAreSlow` gave up every 2 s while each sync took 6 s, so a try could run out just as its 200 was sent. It failed so once here, and once before. Its third try now waits.
