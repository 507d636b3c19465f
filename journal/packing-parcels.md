# How a relay packs parcels

**Part.** Saving.

**Subject.** Which batches share a parcel, what a server is sent when some have to wait, and why the lines stay with each connection.

**Status.** Stands.

## The problem

Servers count each other's echoes only under one root, so all ten must be sent the same [parcels](parcels.md). But a relay serves each
server by itself: a host may be loud at one, rest after a refusal at another, and sit out at a third. Those rules keep a thief
from delaying others, and keep an overload from feeding itself ([horizon.md](horizon.md)). Packing must undo none of them.

## The options

| Option | Result |
|---|---|
| One queue of parcels, and a cursor for each server | The first design, and not built. Lines and windows would have to be judged for all servers at once, and refusals would still need a way for each. A review showed that its order, urgent first and then one from each host, undid two fixes. |
| The first connection to reach a batch packs it, and the others send its parcels whole | Not built. A liar that signs at once makes a thief look quiet, and so would choose the order for honest servers. |
| **A batch gets its parcel when it is offered, and each connection's lines still choose** | Chosen. The dispatcher's tests of fairness and overload pass with packing on, and with their limits unchanged. The price is that a parcel can reach a server in several columns. |
| Loud hosts' batches go alone | Not built. After an outage every host is loud, so a share would cost most just when the servers have most to do. |
| Names for the items that a column leaves out | The first design. One refused batch would cost 63 names, 2,016 bytes, three times its share. The roots of the subtrees are at most 192 bytes, and are as safe, since the tree's height is fixed. |
| Checkpoints as items | They are about one offer in 600, and a slot has to be bound again for one server without changing a root. |

Four things keep columns whole:

- The places of the parcel that quiet hosts share have consecutive turns, so no question or checkpoint comes between them.
- A host with over 64 KiB open gets parcels of its own, which stay open until the first server is sent them. A turn in the loud line takes the whole parcel.
- A column that is begun is finished, although the round is full or the horizon is reached.
- Only the first of a beat's ten rounds closes the shared parcel.

Urgency does not even end that wait of at most 6 ms, as it did not before. A thousand hosts flush so often that no beat would be left.

## The numbers

`BenchmarkPacking` in `internal/fanout` plays 20 s of one of the fleet's forty relays, against a model of the servers. It has no checkpoints, questions or refusals.
These are the shares for each column or lone share that one server is sent, and the part of the columns that leave something out.

| | As built | Without hosts' own parcels | Without finishing a column |
|---|---|---|---|
| Steady | 45.4, 0% | 45.4, 0% | 45.3, 0.05% |
| After an outage of 15 s | 39.6, 0.6% | 39.1, 26% | 35.7, 21% |
| Links that carry 60% of the load | 44.9, 0% | 45.3, 0.4% | 36.3, 37% |
| Saves that take 5 s | 33.7, 29% | 26.2, 73% | 33.1, 32% |
| The most columns of one parcel | 4 | 7 | 5 |

Three liars that read and sign at once change no figure of the first column by more than 1%. We had expected them to close hosts' own parcels early. Probably the horizon, which holds them back too, prevents that.

`BenchmarkRelay` with 600 hosts on two cores of a busy machine, three alternating runs, shows no gain or loss for the relay itself:

| For each batch | 42feac1f | Parcels |
|---|---|---|
| µs | 105, 103, 110 | 118, 103, 96 |
| Bytes to the ten servers | 6,325 | 6,325 |
| Bytes from them | 157 | 115 |
| Bytes to the host | 3,328 | 3,526 |

A receipt has about one more hash there, because a parcel takes 64 leaves however few it fills.

## What failed

- At first a column was finished beyond the lane's window too. The test of a slow server then never saw one. The window is exact again, which is what cuts the columns when saves take 5 s.
- A relay first was to check a ParcelAck as an ordinary one over 64 leaves for each part. A liar that gave each name a part of its own would then have made a receipt keep 6 kB, and not 200 bytes.

## What is left

- A stolen host can end the shared parcel early with a share of nearly 64 KiB, about once for each of its saves. Each time costs the servers one more parcel.
- A host that is refused sends its waiting batches in columns of one, as its window opens again.
