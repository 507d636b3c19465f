# A thief could make a batch that opened in two ways in an exhibit

Fixed.

**Found by** a review.

**How it showed.** A thief with a host's keys crafted a batch that decrypted under two keys, so that an exhibit proved another line than a rebuild did. A test showed it, with random bytes as the second reading.

**Cause.** An exhibit gives the batch's key, and AES-GCM does not commit to its key. We had [accepted that](../exhibits.md), since a commitment in the plaintext would not help.

**Fix.** The invariant is that at most one reading of a ciphertext is ever called proven. A ciphertext now has a marker and its key's hash just before GCM's tag, in the clear. Rebuilds, bundles and exhibits all refuse another key.
The host gets those bytes by choosing the end of its padding, which no release reads. So headers, offers and stores are unchanged, earlier releases open the new batches, and machines can be upgraded in any order.

An exhibit of a batch without the marker still verifies and gives its lines. But its verdict is `open`, with exit code 5, and its page marks those lines. So a thief who chooses the old form gets no proof, and no switch is needed.

**Why no more can be said of an old batch.** Take one exhibit, with the key K and the reading R.

1. K comes from the epoch's secret, so a rebuild gives R too.
2. The secret gives another key, under which the same ciphertext has another reading.

Only the secret tells these apart, and an exhibit has only its hash, since it must not open the rest of the epoch (promise 86). A bundle has the secret, and proves old batches as before.

**Cost.** A batch takes 50 bytes more before it is rounded up to 256. Sealing takes one more hash and four blocks of AES, and opening one more hash. Honest exhibits of what earlier releases have sealed exit with 5, where they gave 0.
A reader of an earlier release does not check the commitment, and can still be deceived.

**What was not chosen.**

| | why not |
|---|---|
| A hash of the key in the header, under a new mark in the checkpoint or a new flag | It changes offers and stores. We first dismissed it because the thief leaves the mark out, and missed that an exhibit can then claim less. |
| Demand 32 zero bytes of padding in an exhibit | He gives the zeros to the false reading. A rebuild must accept the true one without them, since stored batches can lack them. |
| Give the ratchet's value, from which the key and the header's stamp both come | It opens every later batch of the epoch. And a batch that opens is proven whatever its stamp. |
| Give the entries' keys, so that an exhibit checks their tags | He chooses those too, and puts the two readings' tags at different places. |
| Derive the nonce from the key | Two keys with the same 96 bits take only 2⁴⁸ tries, and the nonce must be random (R5). |
| A switch in the cluster file, or a duty in the enrollment | Batches from before it would need the weaker verdict all the same. With that verdict, the switch adds nothing. |

**Tests.** `TestAThiefsBatchOpensInOnlyOneWay` has the thief commit to either key, and to none. `TestAnHonestBatchOfAnySizeCommitsToItsKey` covers the host.
`exhibits.json` keeps the exhibits of an earlier release, and has three new ones.
