# A thief can make a batch that opens in two ways in an exhibit

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** A thief with a host's keys can craft a batch that opens in two ways, so that an exhibit shows another line than a rebuild does. It concerns only batches that he has sealed.

**Breaks.** 85.

**Shown by.** `TestAThiefsBatchOpensInOnlyOneWay`.

**Found by** a review.

**Evidence.** Only that test shows it, and it was not tried on the programs. Its second reading is random bytes. Nobody has crafted two readings that both make sense.

**Cause.** An exhibit gives the batch's key, and AES-GCM does not commit to its key. We had [accepted that](../exhibits.md), since a commitment in the plaintext would not help.

**Why no rule of a verifier mends it.** Take one exhibit, with the key K and the reading R.

1. K comes from the epoch's secret, so a rebuild gives R too.
2. The secret gives another key, under which the same ciphertext has another reading.

Only the secret tells these apart, and an exhibit has only its hash, since it must not open the rest of the epoch (promise 86). Exhibits of the first kind exist, and must go on verifying.

**What was considered.** None of these was built, since each leaves the attack as it is.

| | why it fails |
|---|---|
| A hash of the key in the header, under a new mark in the checkpoint, which this page used to propose | The thief signs his own checkpoints, and leaves the mark out. Servers must take those from hosts of earlier releases. |
| The same under a new flag in the header | He signs the headers too. |
| Demand 32 zero bytes of padding in an exhibit | He gives the zeros to the false reading. A rebuild must accept the true one without them, since stored batches can lack them. |
| Give the ratchet's value, from which the key and the header's stamp both come | It opens every later batch of the epoch. And a batch that opens is proven whatever its stamp. |

**What is left to try.** The duty to commit must come from a signature that the thief cannot make. An enrollment could carry it, and servers and verifiers would then refuse that life's headers without a key's hash.
That changes enrollments, headers, offers and the store, needs every machine upgraded first, and protects only lives that are enrolled afterwards.
