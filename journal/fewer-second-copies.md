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
  A host does not change over for a queue that its spare has named, so most of the false races end too.
- **A large flush that follows another within 10 s is hedged as any batch is.** Small ones, and the first large one, go by both relays at once as before.

## Each change by itself

These are the copies that reached the servers, in hundredths of the first copies' bytes. They are from a busy machine, so only the bytes can be trusted. Each row adds to the one before.

| | 300 hosts, skew 0.85, 60 ms between sites | 200 hosts, skew 1.1, 40 ms between sites |
|---|---|---|
| Before | 13.8, 12.3, 13.3 | 19.3 |
| A spare goes by its own saves | 5.3, 5.3 | 14.8 |
| Frequent large flushes are hedged | not run | 3.5 |

On real machines the copies then were 2.5 to 3% of the entries, and a server took in about 15 MB/s less at the same linger.

These are the p99 in ms of three alternating pairs, with both changes and [the room for each host](room-for-each-host.md) against 4f835cbf. They have 300 hosts, three relays, three liars and 40,000 entries a second, with a skew of 0.9.
The four workloads ran side by side, and a third of the machine's time was stolen. So only the first row's ranges are apart.

| | Before | After |
|---|---|---|
| Wide links, 50 ms between sites | 872, 492, 504 | 403, 444, 338 |
| Links that are nearly full | 1,237, 623, 836 | 578, 885, 406 |
| One needed link is too narrow for 10 s | 5,145, 3,473, 4,850 | 2,507, 2,802, 5,571 |
| One needed server is paused for 2 s | 2,343, 2,359, 2,245 | 2,146, 2,245, 2,294 |

## Hosts then stayed with a starved relay

The short queue that a spare now named also excused a main relay that was slow by itself. On real machines, one that lost 2.5 of its 4 cores kept over half of its load for ten seconds, though some had done so before too.
If a copy is quick only because the batch was on its way, both relays bring the receipts together. So a short queue is no excuse once the spare's have come 20 ms before the main relay's.

We stopped one of four relays for half of the time, in spells of 30 ms on average. This is about how much of its load it had left after 15 s, on a busy machine. The runs' p99 was too noisy to tell them apart.

| Before the declines | With them | With no excuse for a relay that is overtaken |
|---|---|---|
| 30% | 50%, 40%, 95% | 25%, 15%, 40% |

The first two of the last column are of a trial with the same rule. A relay that sends hosts away when it finds itself starved would be quicker, and was not built: if all were starved, all hosts would keep moving.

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
