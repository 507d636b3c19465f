# Where the backlog of an overload waits

**Part.** Saving.

**Subject.** Keeping an overload from causing more bytes: the horizon, questions, skipping, and the load that servers sign.

**Status.** Stands.

## The problem

The whole fleet [collapsed on real machines](real-machines-with-agreement.md) before any fault. The aim became: overload only queues, and nothing that waits in a queue causes more bytes.

`test/scale` plays [the scale model](scale-model.md) on a fake clock. The figures here are from it, one run each, in MB/s at the fleet's size. *Uneven* has the ten links of that real run, scaled so that the seventh widest carries 290 MB/s.
It has four relays, and 1.45 times the steady load for six seconds.

## A wrong model first

For half an hour the fake network gave out each write by itself, where a socket joins them. Once a link queued for over 50 ms, an echo link then passed only a few frames a second. We took the collapse that followed for the real one, and chased it.
Printing each connection's unanswered bytes showed it: narrow servers read their offers within 0.4 s, and answered after 5.
Figures marked † are from that model. They show what happens when echoes are starved, and overstate an overload of links.

## What was built

| Change | By itself |
|---|---|
| No questions while votes are secured in order | Doubling on 425: questions took 100 MB/s, and then under 6† |
| Only 32 probes a second while nothing is secured | A stall of 0.5 s: questions took 150 MB/s† and then under 6†; with the mended model, 15 |
| Late means five times the usual time, in place of "overtaken by 200 ms" | Uneven: questions went from 100 and more to about 5†. Relays differ by more than 200 ms in any overload. |
| The horizon | Uneven: the worst second had a p99 of 3.7 s, and then 2.1. With twelve relays, 2.9 and 2.7. After a stall of 0.5 s, no gain. |
| The relay's own line counts towards the queue that declines hedges | A first form, in which pings waited in that line, cut the copies after a stall from 128 MB to 72† |
| Servers sign for the load of the seventh least loaded | Uneven, after the overload: 460 to 546 ms for good, and then 229. The backlog took up to two seconds longer to drain. |
| A stream that is skipped twice sits out | Shown only on the dispatcher |
| The rate of records counts as load again | For real machines, where the fleet took ten seconds to lengthen its linger. Not measured alone. |

A review found that a thief's hundred hopeless votes used up the probes of an idle cluster, and delayed another host's question from 0.7 s to 2.9. So the newest late vote is probed too.
A thief who keeps offering can still cause those 3 s, where an echo was lost and nothing else is being saved.

The horizon goes by pings and not by answers, since a thief's offers need never be answered. It is a time and not a number of bytes, so it fits a relay of any size.

*Wrong guess:* that the median of seven signers' loads shows a full link. Six of them have room on uneven links, and the three narrowest never sign.

## What lost

- **Withdrawing a copy** from the other relay once its batch is saved. A trial let relays in one process see each other's saves at once, which is its upper bound. Doubling on 410 had 825 ms for 853. Both copies are usually on their way together.
- **Holding offers in the relays for a multiple of the link's queue,** so that echoes would pass an empty link. It would also multiply any delay that holding does not cure, such as a busy processor. Not built.
- **Sending a second copy by its name** and the share only on request. A hostile main relay could then delay an alarm by a round trip. Not built.
- **No lane for loud hosts.** Uneven had 1.8 s for 2.1, and a flood would wait in no line of its own.

## What the real machines showed next

Two weak servers fell to a third of the live rate, with empty queues. Their echoes lay unread behind the count's lock until the tallies had closed, so every relay's window was full of offers that only questions could decide.
A third of the time under that lock went on keeping echoes of batches that those servers had never been sent. The model cannot show this, since work takes no time in it.

The fleet's loudest host writes 1.3% of all entries, and so is the p99 by itself. By arithmetic it needs more than a quarter of its relay's link, so loud hosts now get a third while there is a backlog. [So does a flood](bugs/floods-share-a-full-link.md).
