# A queue for each stream of a connection

**Part.** Keeping.

**Subject.** One bad host among a thousand on a connection, and slots.

**Status.** Stands.

## The problem

A server kept one account for each key, and made the connection wait when that ran out. That is right while a connection is one host.
A relay's is a thousand, and a relay cannot check a ticket. We sent one server a batch a second from each of 2,000 hosts, on one connection, and
then added 2,000 invalid shares a second from one of them. Each share was fined, and the fines took eight seconds to use up the key's burst.

| p99 of the other hosts, in ms | before the junk | 0 to 4 s | to 8 s | to 12 s | to 16 s |
|---|---|---|---|---|---|
| One account for the connection | 17 | 18 | 17 | 218 | 428, and rising |
| A tab and a queue for each stream | 16 | 19 | 17 | 17 | 17 |

These are single runs, on a machine that was busy with other work.

Fines were not the only way. The connection's goroutine also waited for a commit before it could show a rival, read the disk for a duplicate
of an old batch, and queued for room when one of its hosts brought much. With old segments in an object store, one such read is a round trip to the bucket.

## Options

| | |
|---|---|
| A bucket for each stream, and refuse unread when it is empty | The first plan. It stops the junk, and none of the other waits. It also leaves an honest host that has a day's epochs to confirm with a millisecond a second, or two checkpoints, while the hosts' line stands idle. |
| The same, and refuse with "later" wherever the ledger would wait for a commit | Less code. But a read of the disk has to happen at some time, and would still hold up all. |
| A goroutine for each stream | Every share would be copied and handed over, and none could be hashed side by side with others. |
| **Take at once what waits for nothing, and set the rest aside by stream** | Chosen. |

Only the last was built. The usual share is checked with fifteen others, and stored by the connection's goroutine, as before. The ledger says when that would
need the disk, a lock that is taken, or room that is not there. Such a share goes to its stream's queue, and so does every checkpoint and every question.
A queue has a goroutine only while it has requests.

That removed two things. Checkpoints no longer need a pass of their own to be checked side by side, since their queues run side by side. And the room in a commit
is counted for each life, where it was counted for each key and multiplied by its lives. The old way would have let a flood behind a relay use the room of a thousand hosts.

A connection with one stream has no queue: it waits, as before. A flood then stays in its socket, and costs no memory.

## What it costs

`test/oneserver`, with 50,000 shares a second from 10,000 hosts on sixteen connections, gave 12.8, 12.9, 13.5, 12.0 and 11.6 µs a share with the old wire and one account.
Runs in between, with slots and queues, gave 13.1, 12.1, 13.2, 10.8 and 11.1. The machine was busy, so that shows only that the queues cost nothing much.

A first checkpoint at first went from about 700 to between 1,400 and 2,000 µs. Hundreds of queues now met at a lock in the store, and `gate.Lock` woke all its waiters at every turn.
It now wakes only the next, and two runs gave 610 and 640 µs.

## What bounds a carrier

The key is still charged for everything. A tab only makes a stream that is beyond its own time wait until the hosts' line has paid, and the key gets that back. So one
stream costs its key a host's time at most, and a carrier that invents streams gains nothing: its tabs share its one turn in the line.

A relay has 100 ms of processor time a second, whatever it carries. By the price list, 4,000 hosts with a checkpoint a minute and a word every five seconds take about
half of that, and as many for whom it is the spare take another third. That is arithmetic, and not measured. A relay that needs more waits in the hosts' line.

A host's key used to get a millisecond a second for each life that it carried. A hostile relay could pass a thousand hosts' shares on under one stolen key, and so have
ten times its own terms. A life now adds a thousandth of a relay's terms, which is all that an honest carrier needs for it, and the host's own terms have doubled so that a single host has what it had.

## Slots

A share used to name its checkpoint by hash, and the server found that in a table of its own making, with a secret multiplier so that no host could crowd it.
A slot is an index into a slice. With the header's first fields left out where it follows the last, a share of a small batch takes at most 205 bytes besides its data,
on average over the ten servers. A [flatter tree](server-cost.md#the-bytes-of-an-offer) has since made that 200 (`TestAShareThatFollowsTakesAbout200BytesBesidesItsData`).

We first had a server forget the last share of a slot when that was invalid. There is no need: the fingerprint follows from the bytes that were sent, so both ends
agree on it whether or not the ticket is good. Only a share that was not read breaks the trail.

## One field or two

A commit has both the version of the server's cluster file and the digest of the last file that changed keys. The digest of the whole file could not stand for both:
a host would stop counting receipts at every change, such as a drained relay, until it had the file. And a verifier could not tell a version from a digest
without having that very file. The version costs four bytes.
