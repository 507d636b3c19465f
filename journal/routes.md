# A host's routes

**Part.** Saving.

**Subject.** How a host chooses among relays, hedges, goes direct and keeps its margin.

**Status.** Stands.

## The problem

With relays, a host no longer sees single servers. It sees a few machines that it cannot trust, each of which can be slow for an honest reason: the servers may be
slow, or down. Whatever a host does about a slow relay, 40,000 hosts do at once when the servers are the cause. So each rule had to be quick against one
hostile relay, and harmless in an outage. Unless a figure is given, the options below were weighed and not built.

## Two routes, and never more

A host has a main route and a spare. A further relay, or the direct route, can only take the spare's place, and becomes the main route by the same race that any spare has to win.
The other design kept a set of routes, with states for trying, falling back and returning. With two places, all three are one step: replace the spare.

It also means that a hostile first choice, which a host tries again after some minutes, never carries anything alone until it has saved three items in good time.

| When to send twice | For | Against |
|---|---|---|
| Always | No wait at all for one bad relay | Twice the bytes into every server, whose links are the limit when the load doubles |
| After a time that follows the relay's own answers | Fits any network | The relay can stretch it, a little with each answer |
| **After a fixed 120 ms** | No relay can stretch it | A relay can stay just short of it. Only checkpoints and flushes, which always go by both, then show that. |

Once the spare has been clearly quicker for one item, everything goes by both until the race is decided. So only the first batch pays the hedge's wait.

A request is open from the moment that it is decided on. Had it been opened when written, a relay that stops reading during a resending would never have been late with anything.

### After a time, against always

Commit d387b7a sends everything by both relays, unless the spare is slow, and the next commit takes that back. The tests which say that an honest relay carries everything alone fail at it.
Both ways played `workloads/one-bad-relay.json` with 200 whole emitters, 10,000 entries a second and four relays, and 10 s of it without faults. They ran side by side, at 3c01585,
on a machine with a load average near 50. These are both runs, and neither had a violation. **The times are noisy.**

| | After 120 ms | Always |
|---|---|---|
| No fault: p99, ms | 103, 239 | 104, 251 |
| Bytes into the servers, MB | 147, 145 | 269, 264 |
| CPU of the hosts, s | 21, 23 | 31, 33 |
| Of the relays | 10.7, 11.5 | 13.3, 14.4 |
| Of the servers | 12.8, 14.5 | 12.8, 14.8 |
| One relay killed: p99 of all entries; the worst wait | 109, 103; 135, 115 | 168, 106; 214, 143 |
| One that delays | 442, 184; 1,826, 221 | 179, 101; 199, 112 |
| One that drops | 162, 139; **2,785**, 233 | 129, 840; **2,736, 2,834** |

Sending twice gains about 80 ms against a relay that delays, and nothing otherwise. It costs 1.8 times the bytes into the servers, whose links are the fleet's limit, and half as much again of a host's CPU. So the hedge stays.

The limits are 250 ms over all entries and 600 for the worst wait. A killed relay stayed within both. A hostile one did in only one run of the two.
The first run's delay came while the whole machine was slow. The waits of 2.8 s came in both ways, from the relay that drops, two seconds after another had stopped delaying.
Our guess is that those hosts had that other relay as their spare, and were resting it as a slow one. Runs with one fault each, at load averages of 95 to 170, had a p99 of 370 to 550 ms
before the fault, and cannot settle it. Their worst waits were 0.5 to 0.6 s for a kill, and up to 1.6 s for a hostile relay (2.6 s when sending twice).

At 6f6594c we then played each fault by itself for 5 s, with 100 hosts and only the hedge, at load averages of 32 to 80. The p99 before the fault was 98 to 106 ms. **All six runs met both limits.**

| One relay of four | p99 of all entries, ms | The worst wait |
|---|---|---|
| Killed | 187 | 279 |
| Delays | 183, 184 | 221, 225 |
| Drops | 98, 100, 166 | 221, 220, 256 |

## When the servers are the cause

A spare that is slow too gets one offer at a time, and rests for eight times as long as that took. It was three, until hedges were a fifth of the fleet's bytes whenever the servers were late. With both relays taking 300 ms, under a tenth of the batches go twice
(`TestHedgesAreFewWhenBothRelaysAreSlow`).

"Five seconds without a save" can be met by two relays that save one small batch every four seconds. "The oldest batch is five seconds old" is true of any honest backlog. So
the clock restarts when all that was waiting at its start is saved, or 256 KiB.

## Before giving up

With 40 relays a host's turn to go direct comes after up to 66 s, and `emit` gave up after 30, with ten good servers that it had never called.

| Option | Against |
|---|---|
| Spread the turns over less than the timeout | Every outage of the servers then ends with the whole fleet calling within seconds, which is what the turns prevent. |
| Let the timeout begin only once the host has gone direct | `--timeout 30s` would mean anything up to 96 s. |
| **Go out of turn once a random part of the timeout has passed** | A fleet that is stopped all at once, in an outage, calls within 15 s instead of 60. It is gone 30 s later. |

The timeout runs only while `emit` is stopping or has no room left, so a running fleet keeps to its turns. The Outbox needs no new state for it.

That was only the first call. If the servers were down too, the next came 30 to 90 s later, so `emit` gave up on servers that had been back for 20 s.
It now calls those that it cannot reach again after each twelfth of the timeout (`TestEmitCallsTheServersAgainBeforeItGivesUp`). One last call just before the end
would be fewer calls, but would make every such `emit` wait out its timeout. The price is that a fleet which is stopped all at once, in an outage,
calls a returning server within three seconds. That lasts for 25 s at most, and has not been measured.

## Who holds what

Questions and resendings take turns between the two routes. The host could have tried to tell which relay is leaving a server out, but a relay that withholds a word looks
just like a server that is down. Taking turns needs no such judgment. It costs one more round of five seconds when one relay is hostile.

A host sends no pings. A checkpoint goes by both relays each minute, and a relay that still owes an item five seconds after the other has saved it is hung up on.

## What a quiet host costs

One `emit`, with lines of 300 bytes at random times, 50 a second, for 30 s. The two ran side by side, twice, on a very busy machine (a load of over 200 on 32 cores), so they compare only with each other.

| | By two relays | Direct |
|---|---|---|
| Of a core | 1.44%, 1.60% | 1.77%, 1.72% |
| Times that a thread ran, a second | 231, 227 | 310, 300 |
| Peak memory | 30 MB | 31 MB |

**The target of 1% is missed.** The second run by relays was being profiled: the seven signature checks of each batch took 28%, the scheduler and its poller 17%, the spool 13%, standard input 8%,
and cutting and signing 9%. The hedge's timer is called off by the receipts, so it seldom fires.

## Wrong guesses

The tests found each of these.

- A relay was hung up on if it had an offer open for five seconds that the other route had saved. After an outage that is true of whichever route answers a moment later, so the host dropped its
  relay and sent its whole backlog direct. The five seconds now count from the save.
- The direct route began with a full window of hedges, which a whole fleet would have had waiting for servers that return. It now begins with one offer.
- A spare that gave every offer up had none open, and so was never replaced. A host that had gone direct stayed direct.
- A relay that woke from a pause was rested as a slow spare for two seconds. When the other relay was cut off meanwhile, a batch waited 1.9 s. A quick save by the main route now ends the rest.
- The simulator took a receipt that reached a host for one that its server had just given. Through a relay the server may have been wiped since. It now judges receipts as they
  reach the relay, and a save by the receipts that the host has checked.

## The times by which a host leaves its relays

These are tuning. R32 and R45 say what they are for.

A host that is two seconds behind keeps its backlog to itself. It has eight offers open on a route, and more only as that route saves them, so what it sends again is bounded by what
is being saved. A connection to a server is given up only if it is silent and its bytes do not move.

A host **makes progress** when it has saved all that was waiting at its last progress, or its backlog has shrunk since then, or it has saved as much as its allowance. Without that, four rules apply:

1. It has **stalled** after five seconds. What it does save puts that off, second for second, and so does the time that a relay's last save took, if that was over a second. Together they do so by at most the **spread**: 1.5 s for each relay of the cluster, and at most a minute. An oldest batch that is large
   gets a second more for each 64 KiB.
2. A host that has stalled makes its spare the main relay, if that saves in good time, and otherwise tries further relays. A second later its turn to call the servers begins. That comes at a random
   time within the spread, since the cause may be an outage of the servers, and a whole fleet would then call them at once. If no relay saves anything, and no further one even welcomes the host, it comes within six seconds.
   A host that is about to give up does not wait for its turn.
3. It offers the servers one item. If they save that, and the relays do not save the oldest within half a second or make progress within five, it goes direct. Its linger is then half a second.
   A server that is down is called again every few seconds, and one that turns calls away ever more seldom, down to once in the spread.
4. Once it has saved the backlog with which it went direct, it offers items by a relay too. It returns as soon as a relay saves one within a second, or about as soon as the servers do. If it stalls
   before that backlog is saved, it returns only to a relay that saves within a second, or clearly sooner than the servers. The direct route is never kept for being quicker. A relay that is late is tried again, and is given up for the next only after 64 saves or a minute, since each new route costs the servers' links a checkpoint.

## R31, R32 and R45 in detail

[The protocol](../docs/protocol/relays.md) has the rules and their reasons. These are the details that it leaves out.

**R31. The host keeps the margin.** Seven receipts are enough only while none of those servers loses its disk, and a relay could deliver to just seven, the
three liars among them. So a host keeps a saved batch, as far as its buffer allows, until each of the ten has shown that it holds it. A receipt shows that. For the other servers the host asks for a
word, every few seconds, and one word covers a whole epoch. What a word shows to be missing, the host resends as runs of just that server's
shares, and ever more seldom if that does not help. Questions and resendings take turns between its two relays, so one honest relay is enough. A server that gives no word is asked again, and is sent nothing. One that is far behind or overloaded gives none, so if the host stops meanwhile, it is left to repair.
After a kill it does not know who holds what, and asks all ten about the last 16 epochs, as far as its spool has them.
When a route says that a server is back, the host asks sooner, at a random time within the spread (R32). That claim is not signed, so it is heeded only every twenty seconds.

**R32. A relay can cost one hedge.** A host has a main relay and a spare. A batch that has no seven receipts after a fixed time goes by the spare as well, which is
called a **hedge**. Checkpoints and flushed batches go by both at once, so a relay cannot hold back only the entry that raises the alarm. The host judges each relay by
the time from its own sending to the receipts, which the other relay cannot influence, and changes over if the spare keeps being quicker. While both are slow, more traffic would not help, so hedges
are a thirty-second of what is saved unless the main relay is **at fault**. It is if it takes one and a half times as long as the spare, or six times beyond 160 ms. A flush with at most 16 KiB unsaved goes at once all the same.
So does the first larger one in ten seconds, if nothing has waited for 160 ms. The others go once the main relay is at fault. If both relays still take over a second after 30 s, the host tries a third. A relay serves offers in the order of their arrival, so that overloaded servers do make both slow.

A full link or a stalled server makes all hosts hedge at once, and their copies would lengthen the queue. So a relay times pings, and takes the seventh quickest, less its distance and with the wait in its own line, as the **queue**.
If that is over 5 ms, a spare **declines** a hedge until the main relay is overdue by four times the queue, which an honest save passes three times. It may not decline a checkpoint, a flushed batch, anything before those, or what a stalled host or a failed main relay leaves it.

A host that is two seconds behind has only as many offers open as its route has earned by saving, so what it sends again is bounded by what is saved.

A host whose backlog does not shrink has **stalled** after five seconds, or later if it is still saving. It then tries its spare, further relays, and last a **call**: it offers the servers one item itself.
A whole fleet may be doing so, so the call comes at a random time within the **spread**, which is 1.5 s for each relay, and at most a minute. If the servers save the item and the relays do not follow, the host goes direct, with a linger of half a second.
It returns once a relay saves within a second, or about as soon as the servers do. [The journal has the times](routes.md#the-times-by-which-a-host-leaves-its-relays).

**R45. A host judges its relays by what the servers do without them.** Its first call comes within 6 s and the spread: 12 s with four relays, and 66 s with forty or more. A **round** is that time, and at least 30 s.
A call is **in vain** if it has not reached seven servers in 5 s, or has saved nothing in 30 s. Every second call gets twice that, every fourth four times, and so on. Also in vain are the call that sees such an outage end, and a spell of going direct
that saves at under two thirds of the relays' pace, as on a host's own full link. Neither relays nor three liars can make a call fail. Whatever the relays do:

1. A host whose relays save nothing calls in every round, so it is direct within two rounds of an outage's end, and one spread more if a call was waiting then.
2. A vain call **excuses** relays that save something in every round, until the backlog is gone. A fleet thus stays on its relays while the servers work off an outage. A host that reaches no relay, or is about to give up, excuses nothing.
3. Excuse or not, a host calls once its oldest item's wait has grown by 33 to 66 s, and goes direct unless that call shows that it would not help. The growth counts from the last call or outage, or from the end of the
   relays' first silence, which may have been one. The wait that is allowed then shrinks by a second in every eight.
4. A call whose receipts say that the servers are overloaded is in vain too, if the relays have kept [an eighth of its pace](calls-in-an-overload.md) since the last one.
