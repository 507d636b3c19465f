# Saving in parcels

**Part.** Saving.

**Subject.** How servers echo, count and sign for up to 64 batches at once, what that gained, and what it did not.

**Status.** Stands.

## The problem, and how we knew

With three servers out, every save waits for the weakest of seven, and a server needed over four cores for the fleet: 12.1 µs a share.
A prototype that voted, echoed and signed by parcel took 7.7. It also replaced the ledger by a "book" without pointers, and hashed in pairs.
A review found eleven holes in it, of which three let rivals be agreed. So we built the parcels first, and left the ledger to judge each item.
[How a relay packs](packing-parcels.md) is a decision of its own.

## The invariant

**Each place of an echo is exactly an echo of that record's name, and a signed tree has only secured names and zeros.**
So R9, R36 and R41 hold for each record as they did. [The argument](../docs/protocol/arguments.md#why-parcels-change-nothing) is short.

The review's holes in the server are closed like this:

| Hole | Why it is not there |
|---|---|
| The book and the archive are two truths (1, 2) | There is no book. |
| Merged echoes keep a lost vote fresh, or let a good one die early (3) | An echo enters a tally within 5 s of its nonce, and a tally agrees for 3 s. Nothing renews either. Outside a tally, only echoes of one nonce are merged. |
| Slots are checked once, outside the lock (4) | A tally only says which ballots are decided. The ledger checks each again under its stream's lock, when it stores and when it signs. |
| An unchecked twin claims a record; "stored" without the checkpoint; unmarked batches (5) | A tally has a place only for a ballot, which only a checked offer has. Checkpoints stay outside parcels. An unmarked batch or a weak receipt gets an ordinary Ack, which may answer any request. |
| Saves stall without questions (6) | The questions are unchanged, and the nonce is chosen when echoing. |
| Three liars stop all writes with unread echoes (8) | Each peer still weighs at most a quarter of the limit. |
| A slot cannot be bound again; a bad item ends the connection (10) | OfferCheckpoint stays. A name follows what was sent. A share that has none gets zeros and a refusal. |
| Memory and minted roots (11) | Offers wait in their lives' room, as before, and none keeps its parcel's names. A parcel costs its carrier 4 µs, unrefunded. Tallies, seats and early echoes are bounded. |

## The options

| Question | Chosen | The others |
|---|---|---|
| What is a tally? | The places of one arrival that were synced together | One for each root needs an expiry for each peer's each echo, and mixes arrivals. One for each arrival is closed when an item comes out of its queue 4 s later, as after a restart. |
| What names a parcel in an echo? | A locator and a MAC, 12 bytes, and the places as a varint: 13 bytes alone, and 22 in full | The root and two sets take 48, and made a direct batch 44% dearer in the prototype. A shortened root falls to a birthday search. |
| What is the root of a parcel of one? | Its name | A tree would cost six hashes, and give each direct receipt six more. |
| One batch in several parcels | A seat in each, chained through the tallies | A fixed number of seats lets a hostile relay push out the hedge's. |
| Does "stored" count as a vote, and do four of them agree? | No: that stays with the questions | An unmarked record can be stored beside a copied vote for its rival. The rule would have needed an exception, to save a rare question. |
| How is "stored" said? | By the same echo again | By the number of the first echo, as before, it takes 2 bytes for 13, and no MAC. That needs a table for each peer. It was not built: see the direct host below. |
| Parcels and single leaves under one signature | Two signatures, if a beat has both | One tree for both needs proofs across two heights, to save 20 µs a beat. |
| A full waiting room | [The life that holds most gives way](bugs/thieves-put-off-larger-batches.md) | |

## The numbers

`BenchmarkCount` is all of the counting, in ns for a batch. These are two alternating runs on a busy machine.

| | Before | Now |
|---|---|---|
| From relays | 609, 671 (runs) | **61, 64** |
| Alone | 1,025, 1,246 | **1,524, 1,933** |

For the whole server, that half microsecond is below the noise of a shared machine. These are single runs of `BenchmarkFleet` on four busy cores,
with three peers silent, before the pairs of hashes came in:

| µs a share | Before | Now |
|---|---|---|
| 12,000 hosts by 12 relays, at a linger of 64 ms | 10.1 | 11.3 |
| Of that, by the profiles: counting and saying what is stored | 0.63 | 0.29 |
| 1,000 hosts, each on a connection of its own, with the first form of the tally | 90, 96 | 67, 103 |

### On a quiet machine

These are alternating runs of a5169945 and of parcels on it, on 32 AMD EPYC cores that ran nothing else, at 417,000 shares a second with three peers silent.

    go test ./test/oneserver -run none -bench Fleet -benchtime 1x -linger 64ms -tick 6ms -silent 3 -for 12s -ahead 4s -cores 0-7 -own-cores 16-31

| | Runs of echoes | Parcels |
|---|---|---|
| µs a share | 14.59, 13.06, 12.66 | **13.63, 12.34, 11.60** |
| Of that in user space | 10.69, 11.56, 11.23 | 10.68, 10.91, 10.28 |
| p99 to a receipt, ms | 1,056, 75, 67 | 101, 66, 65 |
| Refused | 122,562, 0, 0 | 10,303, 0, 0 |
| Memory, GiB | 7.0, 13.1, 13.1 | 13.1, 13.1, 13.1 |
| A signature's check in the rig, µs | 97, 98, 96 | 98, 97, 93 |

The first pair ran on memory that had never been touched. This machine was about a sixth slower than that of [the cheap gains](cheap-gains.md), and its host took time away, so compare only within the table.

**So parcels by themselves gain about 0.7 µs, or 6%.** Hosts get 6% more bytes from their relays. Saving pauses once during the upgrade, which took 1.1 s in one run.

In `test/scale`, the steady link takes 308 MB/s, where it took 309. The doubled seconds have a p99 of 237 to 254 ms.

## What failed, and our wrong guesses

- **We expected parcels to be most of the prototype's gain.** They are not. Runs had already taken the echoes from each batch, and what was left to take was about half a microsecond. The rest of that gain must have been the book, the absence of allocations, and what the prototype left out. Nobody has timed those apart.
- **A direct batch is dearer to count, by 0.5 to 0.7 µs,** and has 26 bytes of echoes from each peer, where it had about 13. The first form was 1.6 µs dearer, since each tally had two sets for each peer. Most peers echo all places at once, so a tally now has a bit for those. About half of what remains is the second MAC.
- **At first every arrival opened a tally.** A review pointed out that a thief with one item in an honest parcel could send that root 64 times, and bury its tally. The same would have buried its early echoes. A ballot now has one open seat for each root and place.
- **Each further parcel gave a hopeless offer another ten seconds,** since its late echoes began the questions anew. A hostile relay could so have kept a host from hearing "later".
- **A part that waited for its signature had room for 64 names,** which is 2 KiB for each answer that a relay puts in a parcel of its own.
- **A parcel first cost 20 µs.** A thief whose batches an honest relay has to send again one by one would have spent five times his own account from the relay's.
- **Evicting a receipt that waits for the commit** would have brought back [an old bug](bugs/repeats-while-a-commit-hangs.md), since its ballot goes on waiting.
- **The write path is not smaller.** The server's side lost about 200 lines, and the tree and the packer added about 500. The ledger's ballots, boxes and lanes go only with the book.

## What is left

In a profile at 125,000 shares a second, of about 10 µs a share, the ledger's entering and storing take 2.5, naming and checking 2.1, reading and TLS 0.9, and the store 0.9.
Counting, echoing and signing together take about 1.5, most of it in system calls. [The ledger has been reworked since](the-ledger-by-the-parcel.md).

A share that cannot be named changes its parcel's root at that server, which then has to ask about the others. No honest relay sends one.
