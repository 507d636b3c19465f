# The entry tag: HMAC-SHA-256 or Poly1305

**Part.** The protocol.

**Subject.** HMAC-SHA-256 against Poly1305.

**Status.** Stands.

**Kept: HMAC-SHA-256.** Poly1305 is faster, and is in commit `7602541` (removed by the next one).

Each value of the entry ratchet tags one entry, so a one-time MAC would do. In a profile of one busy host the tag was
0.6 µs of the 1.4 µs that an entry holds the host's lock, and a rebuild pays it again for every entry. The other build
derives a Poly1305 key from the ratchet with one more SHA-256 and changes nothing else.

Entries of 300 B, a quiet 32-core machine with SHA extensions, the two builds in turn; least / median / most of three:

| | HMAC | Poly1305 |
|---|---|---|
| tag and step (`BenchmarkTagAndStep`), ns | 613 / 616 / 621 | 370 / 375 / 433 |
| decrypt and check ten entries (`BenchmarkBatch/open`), µs | 10.0 / 10.6 / 11.7 | 8.2 / 8.3 / 8.4 |
| one busy host, ten servers (`BenchmarkOneBusyHost`), thousand entries/s | 619 / 636 / 676 | 786 / 805 / 870 |

A whole rebuild was not compared: the run that was meant to did not finish in its time. Nor was a fleet. There an entry
costs the emitter 23 µs or more, most of it per batch, so by extrapolation the 0.24 µs is 1% of that.

## Why the slower one

"Each key is used once" is not quite true. A virtual machine that is resumed twice from one memory snapshot tags two
different entries with the same key, which is why batch nonces are random. Two Poly1305 tags under one key give the key
away. Tags travel inside the encrypted batch, but both copies also have the same *batch* key. So a thief who takes one
copy while that batch is open, and can read the other's spool, has both tags and can rewrite an entry that was sealed
before the theft. That is P4, broken. With HMAC he learns nothing from the second tag. We reasoned this out and did not
build the attack.

The window is narrow, but the gain does not buy any target: both builds pass 300,000 entries/s for one host, neither
reaches the million, and the time to saved does not depend on it. Poly1305 would also be the only MAC from outside the
standard library, from a package that is marked deprecated.
