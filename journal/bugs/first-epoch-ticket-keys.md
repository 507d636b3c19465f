# For seconds after an epoch is prepared, a thief can recover all its ticket keys

Fixed.

**How it showed.** A running `emit` was robbed of its memory just after it had sent its first batch, with `GOGC=400`. The thief found the private halves of all ten keys with which the
key shares were wrapped. Each gives that server's ticket secret, and so tickets for batches that are saved already. At the default setting a collection during the start happened to wipe them.

**The cause.** `crypto/ecdh` keeps a private key on the heap, where it is wiped only when the collector has run: after up to four seconds, or a minute in a large program. Most epochs are prepared
long before they open. The first after a start is not, nor the first after a new cluster file.

**The fix.** The sender's X25519 is spelled out over the field arithmetic of `filippo.io/edwards25519`, with all secrets on the stack. The same robbery then found no such key, and nothing else that leads to a used ticket key.
The epoch secret [was taken off the heap later](epoch-secret-stays-on-the-heap.md).

**What it cost.** Fifty lines of cryptography of our own. No format changes.

**Tests.** `TestTheEphemeralKeyIsNeverOnTheHeap` and `TestX25519AgreesWithTheStandardLibrary`. `TestAThiefFindsNoKeyThatWasUsedAndNoEntry` now looks for every link that leads to a used ticket key,
and must find the next one.

**Found by** someone whom this entry did not record when it was written.
