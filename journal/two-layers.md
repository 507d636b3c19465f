# Two layers of sealing

**Part.** The protocol.

**Subject.** Signatures against servers, ratchets against thieves.

**Status.** Stands.

Today's and earlier figures are as in [main-job.md](main-job.md): the machine was busy.

## The problem

Two attackers hold different things. A thief on the host has every key that is in use (P4). Ten servers, or an
investigator, have every key needed to read (P6). Neither may change an entry.

| option | cost for a 300-byte entry | fails because |
|---|---|---|
| A MAC ratchet alone | 0.85 µs, 16 B | Whoever can verify can forge. |
| One signing key for each epoch, and no ratchet | a share of 25 µs a batch | A thief rewrites the whole open epoch, the entries about their own arrival included. |
| A one-time signing key for each entry | 98 µs with our key tree (`BenchmarkTreeSign`), 64 B and a certificate | Over 100 times the cost, and each check is another 57 µs. |
| **Both: a ratchet for each entry, under signatures for each batch and epoch** | 0.85 µs, 16 B, and the share of 25 µs | Chosen. Only both attackers together can rewrite, and only the open epoch. |

Only the last was built; the other rows are priced from its parts.

A plain chain of checkpoint keys, each certifying the next, would have made day 90 cost 129,600 signature checks, and
become unverifiable once day 1 expired. With a tree any checkpoint verifies alone in 454 µs, or in 106 µs after its
neighbour (`BenchmarkEpoch`). The price is 672 B of path in every checkpoint.

## The tag

| HMAC-SHA-256 and one step of the ratchet | earlier | today (`BenchmarkTagAndStep`) | allocations today |
|---|---|---|---|
| crypto/hmac | 1.09 µs | 1.25 µs | 6 |
| the same function, spelled out on the stack | 0.69 µs | 0.77 µs | 0 |
| that, inside `runtime/secret` | | 0.85 µs | 0 |

We spell it out, against our habit of leaving cryptography to the library. The reason is the last column: each
allocation is a copy of a key that is supposed to be gone. A test holds it to crypto/hmac, and to zero allocations.
Wiping the stack costs a tenth more.

## What we got wrong

We believed that a thief with only the header key could do nothing to earlier batches. Reading the formats again showed
otherwise. A header's times and its link to the batch before were outside the encryption's associated data. So the thief
could sign a second header for an earlier ciphertext, and it would pass every check. With other times it hides the batch
from a search by time. With any change at all it is a second valid batch at one position, which R21 calls a fork, making
*neither* valid.

The times are now in the associated data, and an entry outside its header's times is not valid. The link cannot go
there without making each batch's encryption wait for the dispersal of the one before. Instead R21 now says that headers
over one ciphertext are one batch. The test vectors have all three cases.

Erasure is also less prompt than we would like. `ed25519.Sign` keeps an expanded copy of the key, and Shamir, HKDF
and AES allocate. `runtime/secret` wipes those only when they are collected, so the emitter forces collections.
