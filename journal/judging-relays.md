# Judging relays by what the servers do without them

**Part.** Saving.

**Subject.** How long relays may be slow after an outage, and when going direct is worth it.

**Status.** Stands.

## The problem

Three faults had one root: a host judged its relays by times alone. [After an outage](bugs/one-batch-a-minute-behind-a-hostile-relay.md) it excused them for minutes, whatever they did.
Relays could [add one wait to another](bugs/relays-that-save-a-little.md). And [on its own full link](bugs/own-link-taken-for-relays.md) it stayed direct although it saved less so.

R45 in [the protocol](../docs/protocol/relays.md) has the rule that replaced the excuse. The excuse's length, its doubling and its cap are gone. There is one new bound, on the oldest batch's wait, so the code did not get smaller.

## What was tried

The model of `TestAFleetStaysOnItsRelaysThroughALongOutage` has 100 hosts. Here four servers are away, return with three tenths of the needed speed for 20 s, and then have one and a half times it.
The figures are the most hosts that were direct at once. The backlog was gone within 10 s of the same time in every row, since the model charges nothing for a connection.

| Outage, s | 15 | 30 | 50 | 70 | 100 | 150 |
|---|---|---|---|---|---|---|
| Before: an excuse of twice the outage | 9 | 17 | 5 | 0 | 0 | 0 |
| An excuse of 66 s for relays that save, and a bound on the wait's growth | 9 | 65 | 34 | 0 | 35 | 88 |
| **The excuse lasts as long as the backlog, and the first silence is not counted** | 9 | 17 | 5 | 0 | 1 | 0 |

*Wrong guess:* that every host gains on its backlog within a minute of the servers' return. A relay serves in the order of arrival, and a third of the hosts only kept pace. They went direct, took more than their share, and the rest followed.
So what is asked of excused relays is mild: the allowed wait shrinks by a second in every eight.

Two other ways were weighed, and not built. The servers' signed load could say whether they have a backlog, but hostile relays can load them, and would then keep a host for ever.
And every host with a backlog could call once in each round, which needs no excuse at all. But a quiet host's call costs the link as much as 20 s of its entries.

## A host's own link

The link carries four fifths of what the host writes, which is 7,210 batches in twelve minutes. There are four relays.

| | Saved | Sent directly |
|---|---|---|
| Before | 3,522 | 2,388 |
| It returns when it is slower, and a relay has saved an item | 4,653 | 1,507 |
| It returns when it is slower | 6,221 | 393 |
| **And it does not go direct again while its calls are as late** | 6,886 | 102 |

In the second row the relay's item waited behind the direct route's queue, and the relay was hung up on for owing it.

## Slow disks

With syncs of 10 s a batch waits for a minute, so the new bound made hosts call the servers, and each change of route cost them a round of saves. The worst wait was 104 s, where the test allows 90.
Three changes brought it to 73 s. A call whose own save explains the wait is in vain. A relay may follow another's save by as long as that took, up to 30 s. And a host that is behind does not change over for a mere preference.
The first of those alone made it 203 s.

## With real processes

`workloads/recover-long-outage.json` ran at 1,000 entries a second, with its 1,000 emitters, four relays and ten servers all on four cores, in memory. That is two thirds of 1,500, which those cores did not carry.
Three runs went side by side. Nothing was refused, and every entry was rebuilt.

| | The most hosts that were direct | The backlog was gone after the return, s |
|---|---|---|
| Before, at 73d2b7d9 | not counted | 38 to 40 |
| A round of 12 s for four relays, at 1daea67a | 125, 167, 250 | 33 to 37 |
| The same, on a machine that was short of processors | 607, 638, 685 | 68 to 71 |
| **A round of at least 30 s, at 82f3fc64, on that machine** | 11, 16, 16 | 51 to 52 |

*Wrong guess:* that an honest relay saves something for each host within 12 s of the servers' return.

In the first two rows the p99 was under 250 ms as soon as the backlog was gone. In the last two, some seconds were still over that 70 s after the return. One run of the last row counted a violation, whose kind we did not print.
A further run on four cores had none, and one direct host. On three cores of a busy machine, which is too few, the backlog outlasted the run and 64 hosts went direct. Its 159 other violations were all stops,
which starved emitters seal when they seem to have been frozen (R25). Every host was intact. The one violation may have been such a stop too.

We ran it seven more times at 12ec4e76, at a low priority on a machine at a load of 180 to 420, and kept the reports. In each, nothing was refused, every entry was rebuilt past three liars, and all 1,000 hosts were intact.

| Cores | The backlog was gone after the return, s | Most direct | Violations |
|---|---|---|---|
| 5 | 18, 26, 26, 23 | 0, 1, 2, 1 | none |
| 3 | over 79, 57, over 79 | 100, 52, 78 | 1,194, 1,831, 2,338 |

On three cores the load processes fell 27 to 69 s behind, and all but five of the violations were stops. Four said that a host had a backlog, or was off its relays, 70 s after the return.
One was a false alarm of another kind, whose text the report had no room for. That run had a window that was `open` where the others were `intact`, as one is that ends in a stop.

So we have not seen the single violation again, and cannot say what it was. Its run lay between these two rows. Each of the three kinds can come singly there, and none is a loss or a wrong entry.
