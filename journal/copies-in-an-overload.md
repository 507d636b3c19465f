# Copies in an overload

**Part.** Saving.

**Subject.** Why hosts sent a quarter of their bytes twice just when the links were full.

**Status.** Stands.

## The problem

On real machines the whole fleet's load was a little more than the servers' links carried, and it collapsed. [The relays' horizon](horizon.md) mended the servers' part.

Each rule that keeps hedges few had been weighed with batches of 80 ms. In an overload they last 500 ms, so one probe of a slow spare every three seconds was a sixth of the load. Each flush added another.

A host also cannot compare its relays fairly by their times. A copy of a batch that is already on its way passes the queue once, and the original three times.
So honest spares won races, and each changeover sent all that was open again.

## What was tried

The model has 300 hosts, four relays and links of 290 MB/s, and the load is 1.45 times the usual from the second second to the eighth. These are single runs, and each row adds to the one before.
Copies are the mean of the first ten seconds, in hundredths of the first copies' shares.

| | Copies | Changeovers | The worst second's p99, ms |
|---|---|---|---|
| Saves pay for copies, and a slow main relay is at fault only at four times its spare | 22 | 186 | 3,613 |
| A relay remembers the peak of its queue, and the first receipts are sealed at once | 13 | 104 | 2,815 |
| It heeds its own saves too, the factor is six, and a decline explains a lost race | 8 | under 6 in each second | 2,391 |
| For comparison: no hedge at all | under 2 | | 2,043 |

*Wrong guess:* that the model was right. Even without hedges its saves took six to eight times the queue, because its pipes did not join small writes, which starved the echoes. These runs followed the mending:

| | Copies | Changeovers | The worst second's p99, ms |
|---|---|---|---|
| The third row above | 6 | under 6 in each second | 2,664 |
| **Without the relay's peak and saves** | 6 | under 6 in each second | 1,901 |
| And a decline explains nothing; this run also had a longer linger | 7 | 35 | 2,340 |

So the relay's part, which is in 929aa75c, was taken out again. A single host's copies in `TestAnOverloadMakesAHostSendLittleTwice` went from between 16 and 36% to between 4 and 6%.
What is left in the model is mostly alarms, which no spare may decline.

## The price

While honest saves are slow, a hostile main relay can take longer before it loses a host: six times the spare's time beyond 160 ms, and twelve times a queue that the spare has named.
And of a host that flushes much and often, only one alarm in 32 batches ends a slow spare's rest, unless the main relay is at fault.

## The loudest host

In the next runs on real machines the median was under a second, and the p99 rose to 39 s. We did not trace that, but it fits one host. The fleet's loudest writes 7.8 MB a second, which is 1.3% of all entries, and its buffer holds 33 s of that.
Its window of 4 MiB was too small once saves took half a second. By relays, the window now grows with the time of a save, up to 16 MiB. In the model of its routes, saves of 0.7 and 2 s then gave a worst wait of 0.9 and 4.4 s.
