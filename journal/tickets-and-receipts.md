# Tickets, and one signature for each commit

**Part.** The protocol.

**Subject.** No public-key work for each batch on a server.

**Status.** Partly replaced by [ticket-ratchet.md](ticket-ratchet.md).

Today's and earlier figures are as in [main-job.md](main-job.md): the machine was busy.

## The problem

Each server sees every batch of the fleet: 180,000 a second at a 200 ms linger, and more at a shorter one. It must know
that the host sent each, and give a receipt that a third party can check. Earlier, Ed25519 took 19-32 µs to sign and
44-76 µs to verify, which is more than an 8-core server has.

## Knowing who sent it

| option | a batch, today (`BenchmarkBatch`) | cores at 180,000/s (arithmetic) | |
|---|---|---|---|
| Verify the header's signature | 57 µs | 10.3 | too slow |
| Trust the TLS connection | 0 | 0 | The TLS key lives long and is on the disk, and one connection could not carry many hosts. |
| **A ticket: a MAC under a key for this epoch and server** | 0.36 µs | 0.07 | chosen |

The ticket key is exported from the HPKE context that already wraps the server's key share, so it costs no message and
no bytes. An offer leaves out the root. The server computes it from the share and its path, and so one MAC checks the
header, the signature's bytes and the share together; a test changes each byte of an offer in turn.

That one key has since become [a ratchet](ticket-ratchet.md), with a key for each batch.

The price: a server stores signatures that it has not verified, and a thief can get a badly signed header saved. So
nobody may take a stored header on trust. A rebuild walks back past bad ones (R18), repair checks before it copies
(R15), and a header stands against a later checkpoint only once it has been verified (R9).

## The receipt

| option | today (`BenchmarkCommit`) | cores at 180,000/s (arithmetic) | |
|---|---|---|---|
| A signature for each batch | 25 µs | 4.5 | too slow |
| A MAC | under 1 µs | | Convinces only the emitter. It cannot settle a fork or prove a truncation. |
| **A signature over a Merkle tree of the commit** | 215 µs for 1,000 batches | 0.04 | chosen |

A server already groups its fsyncs, so the tree adds no wait. A connection's offers are neighbouring leaves, and one
range proof covers them all.

The work moves to the emitter, which verifies seven signatures for a batch, about 0.4 ms. At 12 batches a second that is
half a percent of a core. An emitter that carries many hosts checks each commit once for all of them, so it is cheaper
for each host than real hosts would be, and load figures have to say when hosts shared one.
