# Questions of many parts

**Part.** Rebuilding.

**Subject.** Questions of many parts, and one fetcher that asks them.

**Status.** Stands.

**The problem.** Repair and rebuilds asked about one host at a time. With 40,000 hosts a server that had been away for ten
seconds was still behind two minutes later, with all of its turns waiting for round trips, and `rebuild --all` did 27 hosts a
second. Each also had a hedged fetcher of its own, and a rebuild forgot with each host what it had learned of the servers.

**What was chosen.** A question is a list of the three old questions, and their answers are unchanged between a `BeginPart` and an
`EndPart`. One package, `internal/fetch`, packs the parts that many goroutines hand it. So the code that decides what is true still deals with
one host at a time.

## A part that would hold up the others

| Option | |
|---|---|
| Interleave the parts' frames | It needs a reader and a buffer for each open part, and a read that hangs still holds them. Not built. |
| Cut a part short, and have the caller go on from there | Every caller would have to resume, in each of three kinds of answer. Not built. |
| **Hand it back with nothing sent** | The fetcher asks it again alone, and no caller knows. It costs such a part one more round trip. |

A fetch's size is known from the indexes before a block is read. Statements and outlines have no such bound, since listing an epoch with
rivals reads it. They are drafted in a goroutine, and left behind after 250 ms. Once a question has spent four seconds on drafts, each gets
20 ms, or a thief with many hosts could make all of them nearly late.

Parts that are asked alone share a few places at the reader. One stolen host whose parts all hang took every one of them, and other hosts' large parts waited behind
it. Now a host with no question open comes first, and the last place is kept for such a host.

## What a part costs

Processor time for each part, of server and client together in one process. There were 2,048 hosts, each with one epoch of ten
small batches, in the page cache. One run, on a busy machine.

| | Alone | Among 512 |
|---|---|---|
| A statement, not yet checked by the client | 46 µs | 31 µs |
| Outlines | 24 µs | 29 µs |
| A fetch | 35 µs | 21 µs |
| A fetch with the key share | 95 µs | 88 µs |

We had expected sharing to save much more. On loopback a question is cheap, and the goroutine for a draft takes back what sharing saves on outlines.
What it does save is round trips, the reader's check of a signature for each statement, and the price: a lone fetch is charged 80 KiB of work
before its bytes, and a shared one 8. Opening the key share is most of an investigator's small fetch, and nothing here changes that.

The blocks of 400 neighbouring streams come in fewer than 20 reads. Each stream's index is still a read of its own, in rising order
within each segment. A cold disk was not measured.

## Too slow, on any link

A fixed rate blamed honest servers on a link of 25 Mbit/s. Three rules were considered to replace it.

- *A share of the best rate.* A liar who is near, or who floods, raises it, and honest servers run out of time.
- *The fourth best rate.* Servers that are idle keep the good rates of the time before the link was full, and the four that are at work fail.
- ***The fourth worst, among those that send anything.*** Four slow servers include an honest one. It is capped by the old fixed rate, so
  it can only make a reader more patient.

Bytes are counted at the socket, since on a slow link one frame can take longer than the patience. Time is counted in looks at the answer, so that a pause of
the reader is not held against a server.

## Wrong guesses

- Sixteen large questions for each server were too many for 30 kB/s: each got a packet every 13 s. The number now begins at four, grows while answers
  come quickly, and halves when they do not.
- That made calls wait in the fetcher, the hedge took the wait for slowness, and a slow link carried up to 60 MB for a rebuild that needs 46. A call
  that only waits for a server which keeps up with the others is now not late.
- To forgive a restart, we first let a server's proof of itself expire after five seconds. On a slow link every fetch takes longer than that, so spares were
  asked all the time: 64 MB for the same rebuild. Now one fetch in a while gives one other server a trial.
- With four liars or more, the fourth worst rate is a liar's, and a byte a second went on for ever. A floor of 512 bytes a second
  ended that, but failed sixteen honest answers on a link of 56 kbit/s. Now bytes count only once 512 have come, and the floor is 64.

## How parts are answered

[The formats](../docs/formats/wire.md#a-readers-questions) have the messages.

Repair and investigators read in the same way. A question is a list of **parts**, each about one host: a statement, outlines or a
fetch. The server answers them in the order of its segments, and ends each part by itself. It signs the statements of one answer as the
leaves of one tree, so a reader checks one signature for hundreds of hosts, and each statement still verifies alone and names no other host.

A thief can make his own host's epochs large or slow to read, and a remote store can be away. So a part that shares a question is either
answered quickly and in few bytes, or is **handed back** with nothing sent, and the reader then asks it alone. What needs the remote store comes last.
Parts that are asked alone wait only for each other, at the reader and at the server.

A reader gives up on an answer that is much slower than the others. Four slow servers include an honest one, so then the link is slow, and all get more time.
Three liars can neither cause nor prevent that. What a reader learns of a server fades, and decides only whom it asks and when, never what is true.
