# A fleet that is overloaded must not make it worse

**Part.** Saving.

**Subject.** Why hosts sent copies when a server was too slow, and what stopped them.

**Status.** Stands.

## The problem, and how we knew

With three servers out and a seventh too slow, the [whole fleet collapsed](full-link.md#the-whole-fleet-again), and stayed so for as long as the load lasted. Relays took in four times the batches
that a server stored. Each rule that protects a host from a slow relay sends something again, and 40,000 hosts applied those rules at once.

Runs of the fleet are too dear to search with, so we wrote a model around the real Outbox: a crowd of hosts, and one server that stores so many offers a second. Its time is simulated. It is now
`TestAFleetRecoversFromAServerThatWasTooSlow`. The server is too slow for 30 s, and then has 30% to spare. **With the old rules the crowd never recovered,** even from a shortfall of a tenth.

## What was tried

These are the seconds that 100 hosts took to recover, and the part of all offers that were copies. The model stops at 250 s. It has no sizes, so larger batches gain nothing in it.

| | From 90% of the load | From 60% | From an outage |
|---|---|---|---|
| *If nothing ever went twice* | *10* | *40* | *100* |
| The old rules | never, 30% | never, 31% | never, 25% |
| Relays serve in the order of arrival | 60, 13% | 81, 9% | 125, 4% |
| That, and only a part of a backlog is open | 24, 6% | never, 20% | never, 14% |
| That, and at most four hedges are open | 58, 13% | 63, 6% | 111, 2% |
| **All three** | **20, 5%** | **52, 4%** | **114, 2%** |
| The last two, with relays that take turns as before | 83, 15% | 127, 13% | 235, 13% |
| The same, without the spacing of changeovers | never, 21% | never, 24% | never, 26% |

**The order at the relay matters most.** A relay served its streams in turn, so one hedge passed the backlogs of all other hosts. Every spare looked quick, and a quick spare is sent everything.
In the order of arrival, a hedge waits as long as the others do, and the old rule for a slow spare works as it was meant to. Loud streams still take turns.

**A backlog stays with its host.** A change of route sends all that is open again, and 4 MiB is minutes of a usual host. Now a second of its stream may be open, or half of its oldest batch's wait.
The table is of an eighth. That made a route which takes 2 s, but has plenty of room, cost 27 s. With a half it costs at most 6, and the model's copies are 3 to 6% all the same.

**Batches grow with the delay,** up to the half second of a host that goes direct. They used to stop at 170 ms. That takes about a fifth off the bytes, so a small overload ends by itself.

Two lesser things showed up on real machines. A slow spare rested for at most two seconds, which with such large batches made hedges a sixth of the bytes, by arithmetic. It now rests eight times as long as it took, once the overload has lasted.
And a host that had gone direct gave each relay that it tried a whole window of hedges.

After an outage, a host used to keep its direct route until a relay was quick again, which takes as long as the fleet's backlog does. It now gives it up as soon as a relay makes progress,
and waits for the fleet's spread before it tries again. Without that wait the model's hosts went direct 55 times in place of 46.
At first that wait followed every such trial, and a review showed that 40 hostile relays could use it to hold batches for two minutes. It now follows only a trial in which the direct route was slow too.

## A rest that a hostile relay could use

The longer rest was at first given after any slow answer. A review played a hostile main relay against that. The servers stood still for 4 s, so the honest spare took 4 s once, and rested for 30.
The main relay then kept every batch for seconds, flushed ones too, for all of those 30 s. Before the longer rest it had 2 s.

Now a rest is no longer than the spare has been slow for, or 2 s if that is more, and a flushed batch ends it. The crowd still recovers in the time that its test allows.
This has not been run on real machines. `TestAHostileRelayCannotDrawOutAPauseOfTheServers`, `TestAnAlarmEndsTheRestOfASpare`.

## What was not built

| Option | Why not |
|---|---|
| Tell overload from a slow relay by the times or loads in the receipts | With three servers out, one honest server's word looks just like one liar's. |
| A budget for hedges, earned by saves | A hostile relay could spend it, and then delay at will. |
| Leave what is open with the old relay at a changeover | It needs a second way to take those batches back, and does nothing for the other changes of route. |
| Judge a relay by the gaps between its answers | A relay that delays everything by four seconds has no gaps. |

*Wrong guess:* that bounding what is open would be enough. Alone it made things worse, since hedges were not bound by it.

## On real machines

1,800 whole emitters wrote 90,000 entries a second through three relays, to ten small virtual servers in three sites 30 ms apart. Three servers were killed. The link of a fourth, which needs about
88 Mbit/s, was narrowed for 30 s, and then had 110 Mbit/s for 30 s more. Each figure is of one run. Only the receipts were checked, and all entries were saved in the end.

| Narrowed to | | The worst p99 of every third second | After the link was widened |
|---|---|---|---|
| 74 Mbit/s | before (258f806) | 48 s | no recovery until the load ended |
| | **after** | **5.3 s** | **173 ms after 7 s** |
| 62 Mbit/s | before | 56 s | no recovery until the load ended |
| | after, without the two lesser changes | 44 s | no recovery until the load ended |

**The last row is still a collapse.** With three relays, all hosts go direct within 5 s of a stall, and their 1,500 connections then took the link from the relays' three. With 40 relays that is spread
over a minute, so a host goes direct only once it is that much further behind.
