# A spare declines hedges

**Part.** Saving.

**Subject.** A spare declines hedges.

**Status.** Partly replaced by [fewer-second-copies.md](fewer-second-copies.md).

## The problem

Once a save takes 120 ms, all hosts hedge together. On a link that is nearly full, their copies add more to the queue than it had. A host learnt that its spare was slow too only by sending it a copy.
In [the scale model](scale-model.md), with three servers out, the doubling had a p99 of 950, 1,163 and 1,212 ms. Even the steady load, on links of 340 MB/s, fell into such storms: 565, 700 and 946 ms.

## The options

- **The spare goes by its last save.** A first trial did, and declined flushes too. One stolen host could skew that time, and a hostile main relay could have held an alarm back.
- **The host goes by the load in its receipts.** That needs four servers' word, so it misses one stalled server while three are out.
- **The spare times pings.** No host has a say in those. This was built. It does not see a slow disk until the server stops reading, but until then copies do little harm.

The host sets the longest queue at which its hedge is worth sending, so the relay has no policy, and flushes go by both relays as before.

## Each change by itself

    scripts/scale-model '.duration_s = 11 | .faults[0].at_s = 1 | .bursts[0].at_s = 4' --times-only

These are three runs each, on 16 idle cores, with all files in memory, shared checks, and no rebuild. Each row adds to the one before. The whole run's p99 is that of the doubling.

| | p99, ms | The second before the doubling |
|---|---|---|
| A hedge waits for twice the queue, from 10 ms on | 778, 815, 893 | 181 to 186 |
| For four times the queue, from 5 ms on | 424, 430, 440 | 181 to 183 |
| The servers' load stays up after a queue, and a usual save does not lengthen the linger | 322, 324, 328 | 184 to 188 |
| Groups of votes and records every 4 ms | 324, 334, 336 | 174 to 181 |
| A linger of 64 to 140 ms, in place of 80 to 170 | 510, 514, 518 | 160 to 161 |
| Flushes may be declined too | 241, 250, 252 | 160 to 161 |

The first four were kept, and a linger of 64 to 170 ms.

*Wrong guess:* that a save waits in a link's queue once. Its offer, its echoes and the peers' word that it is stored all do, so honest relays looked overdue.

*Wrong guess:* that a shorter longest linger would give back its difference. With the flushes' second copies, the link is then over full.

## What flushes cost

A flush sends all that its host has unsaved by both relays. The loudest hosts flush most often and have most unsaved, so that is about 6% of the link. No delay for an alarm can be had without such a copy.

| With the same command | p99, ms | What a hostile main relay can do to an alarm on a full link |
|---|---|---|
| Every alarm goes at once, even by a slow spare | 326, 334, 365 | Nothing, while at most four batches are unsaved |
| **That, up to 16 KiB unsaved. No alarm is declined.** | not timed alone; its first five doubled seconds had 282 to 352 | [Hold a louder host's for seconds](bugs/loud-hosts-alarm-waits-for-a-slow-spare.md) |
| A louder host's may be declined, and the linger ends at 150 ms (5cf84792) | 257, 259, 262 | Hold a louder host's for one hedge and four queues |

The last was taken back, since the rule is that no alarm is declined. The first was not tried after an outage, when nearly every backlog has a flush in it.

## The whole run still misses

`scripts/scale-model .` at 2f00306e had a p99 of **635, 705 and 754 ms**, on 32 cores. All 899,540 entries were rebuilt past three liars each time. Its steady seconds had 146 to 160 ms. Three things remain:

1. **From the sixth doubled second, 417 to 839 ms.** The link has about 2% to spare, so any extra bytes tip it over. That second is about when the servers' first wait ends, and all compare anew. We have not confirmed this cause.
2. **While the three servers catch up, 352 to 791 ms.** The fullest link is full all that time, and catching up takes 51 to 58 s.
3. **The first second, about 260 ms.** Every host's first batch has its checkpoint's receipts, and the linger then stays long for two seconds.

By arithmetic, offers without paths would save 21 MB/s of the 445, and shorter echoes 3. The headers of echoes take up to 17 in the model, and next to nothing in a real fleet. None of that was built.
