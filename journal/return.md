# A server that returns: who fills it, and how soon it takes live shares

**Part.** Keeping.

**Subject.** A server that returns: letting the hosts fill it, and how soon it takes live shares.

**Status.** Partly replaced by [what-a-return-costs.md](what-a-return-costs.md) and [replay.md](replay.md).

## The problem, and how we knew

On `workloads/peak.json` the p99 doubled while three servers caught up, and repair was a quarter of the servers' processor time, although the hosts
[still had all that was missing](server-cost.md#peak-the-target-is-missed). On real machines, a server that returned to 40,000 hosts
[took few live shares](full-link.md#the-whole-fleet-again) for 15 s. And `workloads/many-hosts.json` had a p99 of seconds before any fault.

Unless it says otherwise, each run on this page was on a machine that others were using. The load average on its 32 cores is given where it matters.

## Why repair won the race

A stream was left to its host only if that host had written since the start. But offers and the sweep wait for the same six lists, so the first 2,048 visits found
no host there. And the hosts asked what the server lacked only every five seconds.

| Question | Options | Choice |
|---|---|---|
| How a host learns of the return | It asks more often while a server is silent. Or the relay keeps its question until the server is back. Or the route says so. | The route says so, in one byte. The first costs a fleet questions all through an outage, and the second is state at the relay. A false claim costs one survey in twenty seconds. |
| When the route says it | At the connection, at the first receipt, or once the server has got through what had piled up. | The last. A question has a second, and would spend it behind a thousand checkpoints. |
| How long repair waits | A fixed time for each stream, as before. Or for as long as hosts are seen to be busy, within that time. | The second. An empty disk, or a fleet that is gone, then waits for half a second to two, and not for 7 to 67. |
| When a stream is compared again | Every 2.5 s. Or when its host has resent something. | Both. Without the second, the count of entries behind is seconds old. |

Only the choices were built. A thief can make hosts seem busy for ever, which gains him the time limits that there were before.

## Resending was slower than repair

With repair waiting, `peak.json` took twice as long to catch up as before. We suspected the pacer, and then the rule that stops resending after a skipped share.
Counters in the hosts showed neither: all that was missing was known within half a second, and was then sent at a pace that came and went.

The spool had dropped those files from the page cache. Each batch was read back from the disk that ten servers were syncing to, by the goroutine that also sends the live offers.
So that is done beside it now, and a file stays in memory for 45 s. We made both changes at once, and cannot say how much each gave.

| 2,000 hosts, 100,000 entries a second, three servers away for 15 s | Load | Resent, entries a second | Left to repair | `catch_up_s` | p99 before; meanwhile, ms |
|---|---|---|---|---|---|
| Repair waits | 62 to 72 | 50,000 to 340,000 | 3% | 14.3 | 99; 299 |
| And the hosts read back beside their offers | 59 to 66 | 500,000 | 1% | 10.0 | 100; 131 |

These are single runs of `peak.json` with its fault and its burst moved to the start. Resending may now take five times the live bytes, where it was three.

## Where the time of `many-hosts.json` goes

The processes got about 20 cores of a crowded machine, so these figures are what they had and not what they wanted. By the profiles, a server takes 0.7 of a core, one that is returning about 2.5, and the two loads 5 to 6 together.

- **Each emitter looked at all its 20,000 hosts fifty times a second,** under the lock that every offer and every receipt needs. It now keeps them in the order in which they are due.
- **An emitter that was closing surveyed all its hosts every 20 ms.** That now goes by their number.
- **The run begins with a storm of checkpoints.** Opening 40,000 hosts takes half a minute or more, in which the first epochs of many run out. An idle host puts its turn off while others
  are opening, so they all turn at their first entry. A turn costs the host 3 ms, and each server a quarter of one. We infer this from the code, and from the worst waits being those of the
  first three seconds. It belongs to starting a fleet on one machine, and has not been removed.
- A third of a server's time and much of the loads' is those turns, also afterwards. With one entry a second, a host pays for an epoch with every sixty.

## Taking live shares

`go test ./test/oneserver -bench Return` kills one real server under 40,000 hosts, and starts it again 15 s later. Its relays skip what they cannot send in 50 ms, as real ones do.

*Wrong guesses:* that the peer checks hold the shares up, and that the fee for each new hole puts the relays into debt. An offer was already stored at once, with only its receipt waiting, and one
question already had up to 4,096 bids. And by arithmetic a relay's account lasts for forty holes of each host. The server is simply short of processor time. These are the seconds of it in one profile of the first eight.

| | Seconds | |
|---|---|---|
| Reading each host's newest epoch | 3.8 | now begun while the server waits for its peers' lists |
| Opening key shares | 3.6 | likewise |
| Signatures of the checkpoints that it had missed | 2.3 | |
| Rewriting the logs that it had found | 2.2 | |
| Comparing nine lists, and the tracker | 3.5 | |
| Peer checks | 1.5 | each question had only a few bids; they now wait for each other for up to 20 ms |

No live share of a host can be checked before its key share is open, and the fleet's 40,000 take about ten seconds of processor time. So eight cores cannot do it in much under two.
[Opening ahead has since gone](what-a-return-costs.md), with the wait that it filled. To keep the ticket secrets and the open epochs on the disk would avoid most of that. It is a new format and a second truth, and was not built.

## Figures

These are single runs on a quiet machine with 32 cores. `peak.json` was cut to 58 s, and the other columns are from [earlier runs](sweep.md#tuning-it) of its full length. Other work on the write path lies between them too.

| `peak.json` | a815284 | Before | After |
|---|---|---|---|
| p99 before the fault, ms | 98 | 98 to 99 | 100 |
| While three servers catch up | 110 to 179 | 197 to 217 | **104** |
| Flushed entries | 27 to 49 | 81 to 107 | **25** |
| `catch_up_s` | 7.7 to 8.8 | 5.6 to 9.9 | 6.6 |
| Entries that one server repaired, of 2.3M | | over 2M | 10,000 |

`behind_entries` was within about a tenth of what the server went on to store beyond the live entries, until the last second. An earlier run, before the hosts read back beside their offers and on a machine that
was robbed of its processors, took 24.8 s with a p99 of 602 ms.

| The return to 40,000 hosts, at 308,000 shares a second on eight cores | Without opening ahead | With |
|---|---|---|
| From its start until it stores 95% of live shares, s | 9.5 | **7.5: missed** |
| Holes for each host | 4.4 | 4.2 |

On crowded machines it took 9 s, 13.5 s, and in five runs longer than the 12 or 15 s that were measured. The benchmark's peers serve nothing, so some of that time goes on visits that fail.

**`many-hosts.json` has no figure from a quiet machine.** Two tries on a machine of its own ran out of their time. In a third, whose processors were often withheld, the servers still lacked
79,000 to 103,000 entries after 19 s before these changes, and 29,000 to 94,000 with them. The table has single runs at load averages of 55 to 280, in which the load itself was 4 to 20 s late.

| | `catch_up_s` |
|---|---|
| Before | 18.6 |
| Repair waits while any hosts turn up | 26.5, 22.6, 29.6 |
| It waits only while many do | 39.2, with commits that took 50 to 170 ms |
| **As it is now:** it does not wait for such small holes | **19.0: missed** |

Hosts that are behind with their own entries resent next to nothing, and repair waited for them for ten seconds. That is why a trickle of arrivals no longer counts.
A further run showed no resending either, probably because shares for that server were still being skipped, and had over 150,000 entries left after 19 s.
So repair now does not wait at all if the streams lack under 40 entries on average, which is how this workload was treated before.

Repair alone was not changed, apart from its first half second of waiting. At a load of about 100, `BenchmarkRepair` gave 764,000 entries a second from the server's start, and `BenchmarkRepairOfScatteredHoles` 303,000.

## A violation

One of those runs ended with a `false-ready`, 356 times: a server that had had no fault lacked batches of the load's last four seconds, and had not yet read a list that showed them. The emitters had closed without resending them.
We infer the cause from the code. A closing emitter asked about all its 20,000 hosts at once, the words came after a question's second of patience, and it gave that server up. Those questions are now spread out.
