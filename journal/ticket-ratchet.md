# A ratchet for the tickets

**Part.** The protocol.

**Subject.** Ticket keys that are erased, so that a thief can plant no rival of what the host has signed.

**Status.** Stands.

## The problem, and how we knew

A server keeps at most ten candidates for a position, and readers rely on that bound. But a thief has the header key of the open epoch, so he can sign
any number of rivals of a batch that the host has saved. A server with a new disk stores one before it has asked its peers. Three liars make up the four for repair,
and the rival spreads. After ten disks no place is left for the saved batch.

That was found by reading. `TestAThiefWhoOutlastsManyDisksCannotCrowdOutASavedBatch` plays it with real servers and ten new disks, and the saved batch was never repaired.

## The options

Only the last was built. The others were judged on paper.

| | why not |
|---|---|
| Remove the limit. Each rival has passed through an honest server, so there are no more than there have been disks. | That is true, but a reader does not know the number, and so cannot tell an honest holder from a liar who sends without end. A fetch would have to page through the rivals of one index. Outlines, a rebuild's memory and the evidence format would lose their bounds. |
| Keep what most peers serve. | The saved batch may have four holders, and a rival nine. |
| Keep what seven servers gave receipts for. | Servers never see each other's receipts. The host seals some later, encrypted, and the last batches before a theft have none. |
| Ask six peers before storing, and not only before signing (R16). | It would have to apply to backfill too, which is stored unchecked. After 30 s away that is millions of batches, and [the peer check was overwhelmed](full-link.md) by less. |
| Ask first only where the peers' lists show a rival. | Whoever holds the network picks the six peers: three liars, and three honest servers that the liars have kept clean. |
| Ask first only on a disk that is new. | A server cannot know that its disk is old. |
| **Erase each ticket key after one use.** | chosen |

The header key has to last for an epoch, since its public half is in the checkpoint. But a server does not take a batch for its signature. It takes it for its ticket,
and nothing required the ticket's key to last. The spool already kept finished tickets, and no keys.

So the thief has no ticket for a position that the host has signed. No honest server takes his rival from him, and repair copies only what an honest server holds.
The saved batch then has no rival at all, and the bounds of all readers stay as they were. Nothing is remembered, and no message changes.

## What it costs

One chain would put the last index 8,192 hashes from the secret, and a server gets shares in any order. With a chain for each decimal digit it is 39 at most.

| on 32 cores at a load of about 100; three runs each | before | after |
|---|---|---|
| Sealing a batch of ten entries (`BenchmarkBatch`), µs | 55, 57, 60 | 57, 58, 61 |
| A server's key for the next share (`BenchmarkTicketKey`), µs | | 0.25 |
| The same for the furthest index, out of order | | 4.4 |

A host holds 1.6 kB of ticket keys for an epoch, where it held 320 bytes. A server holds 164 bytes more for each checkpoint in a slot. The fleet has not been measured again.

## What is left

The thief has the keys of all later positions, and can still pile up rivals there. A batch that is saved there is his own, or that of a host which ran on after it was copied.
It can be crowded out as before, and the server then stays unsettled. We see no way round that with bounded room. A rival that one honest server and three liars serve looks
just like a saved batch that four honest servers hold and three liars deny. [known-issues.md](../docs/known-issues.md) lists it.

Whoever has a server's unwrap key can make that server's tickets. But such a server is one of the three faults, for the epochs that were wrapped to that key.
