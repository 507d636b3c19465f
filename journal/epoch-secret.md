# One secret for each epoch, with wrapped key shares

**Part.** The protocol.

**Subject.** One secret an epoch, with wrapped key shares.

**Status.** Stands.

Today's and earlier figures are as in [main-job.md](main-job.md): the machine was busy.

## The problem

Three servers must learn nothing and four must suffice (P3). A server that lost its disk must also get back everything
that it held, from peers who cannot be sure that it is not a liar asking for a fourth share.

| option | stored | why not, or why |
|---|---|---|
| Shamir on the entries themselves | 10× | The budget is 4×. |
| A key for each batch, its shares sent in the clear over TLS | 2.5×, and 32 B a share | Repair has to compute a key share from four others, and so sees the key. |
| A key for each batch, its shares encrypted to the servers | 2.5×, and 1,120 B a batch on each server | That is more than the share of a typical batch. Each server would unwrap 200,000 times a second at 54 µs: 11 cores. |
| **A secret for each epoch, its shares encrypted to the servers, all ten in the checkpoint** | 2.5×, and one checkpoint a minute | Chosen. Repair copies the checkpoint and never touches a key. |

Only the last was built; the other rows are arithmetic.

| | earlier | today (`BenchmarkEpoch`) |
|---|---|---|
| wrap one key share | 102 µs | |
| open an epoch: split, wrap ten, make the header key, sign; with crypto/hpke | | 2.9 ms (2.3 to 3.0) |
| unwrap one | 52 µs | 54 µs |
| unwrap four and combine them, before the weights were cached | | 355 µs |
| a checkpoint, for a five-letter host name | | 2,186 B |

Ten wraps suggested a little over 1 ms for opening an epoch. It took more than twice that: nothing for one host, but two
cores for a process that carries 40,000. `runtime/secret` has to track each of the many values that crypto/hpke puts on
the heap. With the sender's side spelled out on the stack, over CIRCL's X25519 (c5c4d7a), the same benchmark gives
0.78 ms (two runs, load average over 100). The standard library still does the opening, and a test holds the two together.

Extrapolated to 40,000 hosts, a server takes 667 checkpoints a second: about a tenth of a core, and 1.5 MB/s beside at
least 150 MB/s of shares. An idle host is not free, though. Its checkpoints are 3 MB a day on each server.

## What it costs us

- A grant opens whole epochs, so access cannot be narrower than that.
- Old key shares stay wrapped to old keys. Re-keying does not protect the past, and thefts add up over the retention
  period (R3).
- Shares have hash commitments, not verifiable secret sharing. A server can tell that its share is the one that the host
  meant, but not that the ten lie on one polynomial. Only a thief would deal such shares, and it spoils only their own
  epoch. The reader tries every four against the commitment to the secret, so all who find one find the same.

## Paths are not stored

A share travels with its Merkle path, up to 128 B, which would add a sixth to the share of a typical batch. A reader has
to encode again and check the root in any case, so the path would only say *which* share is wrong. Without it we try
fours. For 4 kB (`BenchmarkRecover4kB`) that is 13 µs with four good shares, 445 µs the first time that three of seven
lie, and 14 µs once they are suspects.
