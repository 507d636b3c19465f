# A spare declines hedges

**Part.** Saving.

**Subject.** A spare declines hedges.

## The problem

Once a save takes 120 ms, all hosts hedge together. On a link that is nearly full, their copies add more to the queue than it had. A host learnt that its spare was slow too only by sending it a copy.
In [the scale model](scale-model.md), with three servers out, the doubling had a p99 of 950, 1,163 and 1,212 ms. Even the steady load, on links of 340 MB/s, fell into such storms: 565, 700 and 946 ms.

## The options

- **The spare goes by its last save.** A first trial did, and declined flushes too. One stolen host could skew that time, and a hostile main relay could have held an alarm back.
- **The host goes by the load in its receipts.** That needs four servers' word, so it misses one stalled server while three are out.
- **The spare times pings.** No host has a say in those. This was built. It does not see a slow disk until the server stops reading, but until then copies do little harm.

The host sets the longest queue at which its hedge is worth sending, so the relay has no policy, and flushes go by both relays as before.
