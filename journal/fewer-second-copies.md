# Fewer second copies

**Part.** Saving.

**Subject.** Why a healthy fleet sent a twelfth of its entries twice, and what a hostile relay gains now that it does not.

**Status.** Stands.

## The problem, and how we knew

[On real machines](where-the-time-goes.md) the servers' links are the limit. Relays carried 7.5 to 9.5% more entries than the hosts wrote, which was 13 to 17 MB/s on each of those links.
Only 2.5 to 4% of the batches went twice, so they were the large ones.

We had each host of the scale model count its copies by their reason, with real processes and three liars. There were three:

1. **Flushes.** A flush sent all that its host had unsaved by both relays. The loudest hosts flush most often, and have most unsaved. [The rule that spared them](bugs/loud-hosts-alarm-waits-for-a-slow-spare.md) held only while the spare was slow.
   But a copy of a batch that is already on its way comes back quickly, so each one made the spare look quick again.
2. **Saves that are a little late everywhere.** Busy servers take 150 ms although no ping waits. The spare saw no queue, and passed every hedge on.
3. **Races that such a copy won.** The host then sent everything by both relays, until the main one had won again.

## What was built

- **A spare also declines while its own saves are as late.** It takes the age of the offers that are being saved now, by eight hosts, and names a third of what that exceeds 80 ms as its queue. That counts up to 30 ms.
  A host does not change over for a queue that its spare has named, so the false races end too.
- **A large flush that follows another within 10 s is hedged as any batch is.** Small ones, and the first large one, go by both relays at once as before.

## Each change by itself

These are the copies that reached the servers, in hundredths of the first copies' bytes. They are from a busy machine, so only the bytes can be trusted. Each row adds to the one before.

| | 300 hosts, skew 0.85, 60 ms between sites | 200 hosts, skew 1.1, 40 ms between sites |
|---|---|---|
| Before | 13.8, 12.3, 13.3 | 19.3 |
| A spare goes by its own saves | 5.3, 5.3 | 14.8 |
| Frequent large flushes are hedged | not run | 3.5 |

## The price

- A hostile main relay can hold a loud host's frequent flushes for one hedge, and for four queues more on a full link. With a quick spare it could not hold them at all.
  An intruder who can make a host write and flush that much can bring this about. We had [refused this once](declined-hedges.md), before real links had turned out to be the limit.
- While all saves are late, a hedge waits for up to 240 ms and not 120. A thief with eight hosts on an idle spare can feign that. A relay that hangs among healthy ones costs what it did: the worst second of its test has a p99 of 214 ms.

## What we did not build, and our mistakes

- **A host that takes no quick copy for a quick spare.** The main relay could then make the spare look slow, by answering just in time.
- *A mistake.* The late saves first counted in the relay's one figure for its queue. A review found that the replay to a returning server gives way to that figure too, and would have crawled.
- **Checkpoints by one relay only.** Their second copies are 2 MB/s. But about three quarters of all epochs have a flush, before which the spare would have to send the checkpoint anyway.
- **A linger that depends on the host's rate.** A batch's header costs most where it carries few entries, so loud hosts might wait less and quiet ones more. We worked out five such rules for the fleet's rates, each at the same number of batches as today's.
  None gained more than 1 ms of the p99, and the worst lost 10. The quiet hosts have both the batches and the longest waits.
- A declined hedge still costs the host and the spare its bytes. In these runs that was 6 to 8% of the batches, and none of it touches a server.
