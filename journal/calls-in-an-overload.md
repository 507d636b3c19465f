# A long overload: servers that lag, questions, and calls

**Part.** Saving.

**Subject.** Why saves still fell away in an overload of the processors after [the relays' bound](finishing-what-is-begun.md), and how R45 keeps its promise without sending a fleet direct.

**Status.** Stands.

## The problem, and how we knew

The model of 60 hosts carries about 300 entries a second. At three times that for 100 s, it saved 446, 238 and 43 in the first three spans of ten seconds, and then nothing. It did not recover in the 40 s after.

*Wrong guess:* that hosts going direct were the cause, and lists the rest. Saves had stopped before any host was overdue. A count of the bytes by kind of message showed this chain:

1. The bound covered the seven servers that saves waited for. The other three went on reading, and fell seconds behind what they had read.
2. Their echoes then no longer counted, so they asked their peers about each record. That costs the peers about twice what the record did.
3. That slowed the seven, until their echoes no longer counted either. Large questions timed out, and each timeout caused a handshake.

## The options

These are entries saved a second in each ten seconds of a minute at three times the capacity, in one schedule each. The target is 240.

| | |
|---|---|
| A copy that is saved at once no longer reopens the bound | 493, 377, 52, 26 |
| That, and smaller questions while work queues | 447, 341, 253, 296, 246, 225 |
| That, and each server is held to the bound by what it has answered, with questions as they were | 504, 394, 348, 308, 359, 380 |
| Both | 470, 393, 333, 338, 370, 307 |
| Both, with a second's work begun and not half | 470, 287, 238, 137, 175, 110 |
| **Each server is held, and questions have a ration** | **458, 339, 333, 343, 393, 320** |
| That, with a second's work begun | 438, 316, 284, 253, 274, 255 |

Holding each server is the cure. The ration is for when echoes have expired all the same. It is 64 records a second, and one for each sixteen that echoes secure.

At nine times the capacity that design still collapsed: 334, 23, 0. The ration never began, since a server's load rose only by 50 ms for each commit, and it hardly committed.
A relay that lost its fourth connection also let its whole backlog go. With both mended the model saves 413, 394 and 376. We did not time those two apart.

The room used to follow the saves of the last half second. Starved servers save in bursts, and it followed the top of each, so twice as much was begun as was meant. It now goes by two seconds.
That left room to raise the bound to 0.8 s, [for the sake of short stalls](liars-hide-a-queue.md). Eight schedules of 90 s then had 254 to 493 in each ten seconds. Unless they say otherwise, the figures here are with half a second.

**A container's quota was invisible.** A server compared its processor time with whole cores, so with a quota of one core or less it never said that it was overloaded. The periods in which the quota runs out now count as busy.

## R45

A host whose wait has grown by 33 to 66 s calls the servers. Its one record passes the relays' line and is saved, so it went direct, where it costs the servers several times as much.

| Option | Why, or why not |
|---|---|
| No call while the servers sign that they are overloaded | Relays could starve one host for as long as that lasts, and could keep such receipts for later. |
| Let the host's wait grow by a fixed part of the time | A deeper overload sends all hosts direct again, and old receipts would do for that too. |
| Servers make a call wait as long as the relays' backlog | They know of that backlog only by the relays' word. |
| Relays may take eight times what all before the oldest record would take at the call's pace | Built first. An independent tester had relays bank that credit on a large backlog and then stop: the host stayed for 146 minutes. |
| **Relays must have kept an eighth of the call's pace since the last call** | The calls come as before. Only the call's own receipts can say "overloaded", and a direct host would get about one record at a time from such servers anyway. |

So hostile relays can slow a host further than before, but only during a real overload, and only to an eighth of what it would get without them.
A host that does go direct then tries its relays again after 30 s, since none is ever in good time meanwhile.

*A second wrong guess.* The rule passed its own test and did nothing in the model, where hosts still went direct dozens of times. It had borrowed a condition that some relay answers during the call, and
overloaded relays answer in bursts. Only printing each host's reason showed that.

| At three times the capacity, for 170 or 200 s | Hosts that went direct | Confirmed in each ten seconds, up to second 130 | Afterwards |
|---|---|---|---|
| With that condition, two schedules | 30 times and more in each | 214 to 486 | 146 to 324 |
| **As built,** two schedules | **none** | **261 to 499** | 115 to 302 |

The receipts that hosts were sent never fell below what stands for about 265 entries a second. The later confirmations are fewer since hosts have reached their next epoch: see below.

## Real processes

Each of ten servers had a quota of its own, and 60 or 30 real emitters wrote by RELP through three relays. These are single runs on a busy machine, before the last changes above.

| A server's quota | Offered a second | Confirmed a second, in each ten seconds |
|---|---|---|
| 6% of a core | 1,500 for 90 s | 1,321 to 1,636 |
| 4% | 3,000 for 150 s | 548 to 3,034, and 1,710 on average. The last 50 s had 1,860. The backlog then shrank at once, by 1,400 a second. |
| 2% | 1,200 for 60 s | 260 to 508 |
| 1% | 1,200 for 70 s | **Nothing.** The backlog shrank from 6 s after the quota was lifted. |

**This rig does not show that the change helps, since the old code did not collapse in it.** These are with 3% of a core and 3,000 entries offered a second. The new code has the bound of 0.8 s, and other changes to the server besides.

| Confirmed a second, in each ten seconds | Before | After |
|---|---|---|
| 40 hosts for 60 s, side by side | 1,119 to 1,747, and 1,490 on average | 826 to 1,640, and 1,365 on average |
| 60 hosts for 100 s, one after the other | 1,099 to 2,922 | 488 to 874, with no trend. All 312,372 entries were rebuilt. |

We have not explained the second row. The emitters had more neighbours in the old code's run, which makes their batches larger, but we did not count records there. The collapse on real processes had been seen with 300 hosts and busy loops, which we did not play again.

## What is left

- **With 1% of a core, saves stop.** That is the harshest case that we were set, and it is not met. Over half of that time goes to handshakes, since each call that times out loses its connection. With all those timeouts at 30 s, and lists and pings
  ten to twenty times as seldom, still nothing was saved, and handshakes took a third. We did not find out which calls those were.
- **Confirmations lag at each new epoch.** An entry is reported only once its checkpoint's receipts are saved, and those join the end of the backlog. The batches are stored and signed for meanwhile.
  Sending checkpoints ahead would change what a crash can lose of the note of R52, and perhaps what a rebuild takes a hole for, so we left it.
- A small cluster's lists took a seventh of the servers' time at 6% of a core. They now stand back under a heavy load, as a fleet's do, but not under a light one.
- Hosts of earlier releases still go direct.
