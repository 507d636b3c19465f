# Copies in an overload

**Part.** Saving.

**Subject.** Why hosts sent a quarter of their bytes twice just when the links were full.

## The problem

On real machines the whole fleet's load was a little more than the servers' links carried, and it collapsed. [The relays' horizon](horizon.md) mended the servers' part. In the model on the fake clock, copies then still took 28% of the link.

Each rule that keeps hedges few had been weighed with batches of 80 ms. In an overload they last 500 ms, so one probe of a slow spare every three seconds was a sixth of the load. Each flush added another.

*Wrong guess:* that a host can compare its relays fairly by their times. A copy of a batch that is already on its way passes the queue once, and the original three times or more. Queues also swing.
Honest spares saved in 50 to 500 ms while honest main relays took 1,000 to 1,600. A tenth of the hosts changed over each second, and each sent all that it had open again.

## What was tried

The model has 300 hosts, four relays and links of 290 MB/s, and the load is 1.45 times the usual from the second second to the eighth. These are single runs, and each row adds to the one before.
Copies are the mean of the first ten seconds, in hundredths of the first copies' shares.

| | Copies | Changeovers | The worst second's p99, ms |
|---|---|---|---|
| Saves pay for copies, and a slow main relay is at fault only at four times its spare | 22 | 186 | 3,613 |
| A relay remembers the peak of its queue, and the first receipts are sealed at once | 13 | 104 | 2,815 |
| It heeds its own saves too, the factor is six, and a decline explains a lost race | 8 | under 6 in each second | 2,391 |
| For comparison: no hedge at all | under 2 | | 2,043 |

The first row took a single host's copies in `TestAnOverloadMakesAHostSendLittleTwice` from between 16 and 36% to between 4 and 6%. What is left in the model is alarms, which no spare may decline.

## The price

While honest saves are slow, a hostile main relay can take longer before it loses a host: six times the spare's time beyond 160 ms, and twelve times a queue that the spare has named.
A stolen host that makes a relay's saves slow can triple the queue by which that relay declines hedges. With no queue it gains nothing.
