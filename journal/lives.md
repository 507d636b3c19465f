# Lives that an authority has forgotten

**Part.** The protocol.

**Subject.** Lives that an authority has forgotten, and when a crashed one is over.

**Status.** Stands.

An authority that is restored from a backup can get its cluster file back from the servers. Its register of lives it cannot, and four
things followed from that. A number was given out twice, and since the first life was purged, the second got receipts for 2,000 entries
that the servers then dropped. `revoke host` listed the keys in the register, and so missed the life that a thief held. Apart from
any backup, 4,096 requests in one host's file were all signed, after which no statement about that host could be decoded. And a life that
had crashed left every later window open.

## Two enrollments with one number

| Option | |
|---|---|
| Take the number from the keys, or from a clock | No number is ever repeated. But `life` is 1, 2, 3 in every report and command, and a rebuild tells from a later life that an earlier one is hidden. |
| Key every stream by its enrollment | Both lives could save. It changes the store, the catalogue, repair, statements and the report, for a mistake that an operator can mend in a minute. |
| **The first enrollment keeps the number** | Chosen. |

Most of that held already, since the two first checkpoints are rivals. But the second host was told nothing that helped, and waited until
its timeout. And its later epochs met no rival. A server now denies them. A denial stops a host once four servers give it. Stopping on
one signed checkpoint of the other enrollment, as for a clone (R7), would let one liar stop the life that rightly has the number.

A server goes by its newest epoch of the stream. The oldest would be the better witness, but it is cold, and often in a remote store, and
every host's first write after a restart would wait for it.

A purge names an enrollment, and the store drops only whole epochs. It therefore reads whose checkpoints a stream has at both ends, and
spares the stream unless each is named. A note of that on the disk was rejected, since a purge must work on a disk that is full.

*A wrong guess:* that a hash of the signed enrollment names a life. A renewal changes the enrollment's end, and so the hash. The digest
now covers only the cluster, the host, the number and the keys.

## Revoking what is forgotten

| An enrollment is void if it is older than the order, by | |
|---|---|
| the authority's clock | An offline machine that has just been restored is where a clock is least to be trusted. |
| the version of the cluster file | Two branches use the same versions. A join would have to void every life of each revoked host, also those begun afterwards. |
| **the number of orders that name its host** | Chosen. The number only rises, and a join adds the orders of both branches. |

So revoking a whole host always signs a new order, even if the register shows nothing new. The order also lists the lives that are known,
by number, which keeps those numbers from being given out again. `recall` mends the register itself, from the enrollments in the hosts'
checkpoints.

## When a crashed life is over

An old life's silence proves nothing, since a thief may have destroyed what it wrote. The question is from when on it could not save.

| Evidence that a revocation was in force | |
|---|---|
| Its date | It stops nothing until it is published. |
| The version that the next life's checkpoint names | A host can have a file that no server has. That was my first plan, until I saw that emitters do not pass files on. |
| The same, with servers that put off a checkpoint which names a newer file | A file from a restored authority, copied to every host, would stop all writes. |
| The statements | They say what a server has now, and not since when. |
| **The version in each receipt** | Chosen. It costs four bytes in a commit. |

All seven receipts must be from before the window. The witnessed time would not do: three liars and one honest server can set it, and
one honest server stops nobody. The price is that a liar among the seven can keep such a window open. An audit reads no receipts, so
for it the old life stays open.

## R2 in detail

[The protocol](../docs/protocol/trust.md) has the rules and their reasons. These are the details that it leaves out.

- **A renewal** is an edition of an enrollment with a later end. A checkpoint keeps its own edition, so a carrier shows the newest beside it, and servers go by that.
  What was unsaved at the old end is thus saved after all. A running emitter takes a renewal within about a second, and begins a new epoch.
- **A host is revoked by name,** since a restored authority may have forgotten some of its lives. An enrollment says how many orders had revoked its host, and which.
  It is void once the cluster file has more, or as many but others. That stops every earlier life, and no later one.
- **That count never falls.** In a nearly full file, the authority replaces earlier orders by enough orders for every host to make each count rise.
  A join leaves out the orders that both branches provably had and one has replaced, if each count still rises above that of the other branch.
