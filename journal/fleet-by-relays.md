# The first runs of 40,000 whole emitters

**Part.** Saving.

**Subject.** The first runs of 40,000 whole emitters: a start that collapsed, restarts, and a queue below the sockets.

**Status.** Record.

**At first the fleet did not hold 2M entries a second through relays.** [full-link.md](full-link.md) says what followed. Nothing was lost in any run that got under way, but the times are far from
their targets. This is what the first runs showed, and where to go on. Each figure is of one run. The ten servers were 8-core virtual machines in three sites
30 ms apart, whose traffic goes through software tunnels. Every host had a whole emitter, with its own connections, spool and signature checks.

## A host costs a millisecond a batch

Six relays and six load machines came first. With 1,000 hosts on each machine the p99 was 2.1 s, and the load itself was up to 2.3 s late.
A batch cost its emitter 1.3 ms there, and half of that was the seven signature checks, at 94 µs each. With 400 hosts on each, five machines had a p99
of 132 to 179 ms. The sixth lost 3.8 of its 8 cores to other tenants, and had 696. So the larger runs used 80 load machines. We started some spare ones, and left
out those that lost most in a short test beforehand. Some of the chosen ones still lost over three cores during a run.

## The first start collapsed

When 40,000 emitters started at once, a server had stored 13,000 records after 100 seconds, and the load never began. There were three causes.

- Every checkpoint took one lock of the store, which served callers strictly in order. On a busy machine each then waits for a free processor while it holds its turn.
- That kind of lock also woke all its waiters at each turn.
- With no save for six seconds, hosts went direct, as R32 tells them to. A server has room for 16,000 of them. The others called again every 50 ms, and
  their handshakes took over half of its process's time. So the relays' offers waited, and the hosts stayed direct.

The first is now a plain mutex, and the second wakes one waiter. A host that falls back now calls each server only about once in 1.5 s times the number of relays.
We changed all three together, so we do not know what each was worth. The fleet has started in every run since.

*Our mistake:* we had rehearsed with 6,000 hosts. The start does not depend on the rate, so 40,000 nearly idle hosts on a quarter of the machines would have shown it.

## Everything restarts

That smaller shape had 20 relays, so each had twice the hosts that it should, and the fleet wrote 30,000 entries a second. All servers were killed for 2 s, and 32 s later all relays for 1 s.

| | 7306f95 | with checkpoints opened once |
|---|---|---|
| p99 in the worst second | 52 s | 27 s |
| The median is under 200 ms again, after the servers' restart | not within 50 s | after 29 s |
| The same, after the relays' restart | not within 18 s | after 5 s |
| p99 in the run's last second | 29 s | 2.5 s |
| The servers' CPU | 2,558 s | 1,722 s |

After a restart every host offers a checkpoint that the server already holds, by both of its relays, and again by each relay that it tries. The server
checked each copy in full, and charged the relay for a repetition. Relays ran out of credit, their connections waited, and their hosts tried further relays.
A stream now remembers the newest checkpoint that was opened, and the first after a start is charged to nobody.

What is left is the first look at 40,000 streams. In six seconds of profile, a quarter of a server's time went on walking the catalogue and the indexes, a fifth on signatures and key shares,
a sixth on having the kernel provide the heap's pages, and a tenth on the handshakes of hosts that had gone direct. We have not tried to cut any of those.

## A whole site's relays hang

An independent check hung the 14 relays of a host's own site, of 42. The host tried them one after another, each for longer than the last, and went direct only
after up to 67 s, although 28 relays were healthy. `emit` gave up in 32 of 60 runs. A host whose saves have stalled now tries another site's relay next
(`TestAHostWhoseSiteHasNoGoodRelayTriesAnotherSiteNext`).

## At full load

These runs had 40 relays of 4 cores and 80 load machines, on 077e42b.

| Entries a second | | p50 | p99 | Quiet hosts' p99 | |
|---|---|---|---|---|---|
| 2M | no faults, 30 s | 729 ms | 16.9 s | 1.3 s | all saved; only the receipts were checked |
| 2M | the same, with fewer packets (c338bcb) | 1,016 ms | 20.2 s | 1.9 s | all saved; one server was still 20M entries behind when we stopped it |
| 1M | three liars for 15 s, 70 s | 163 ms | 774 ms | 791 ms | all 69,991,597 rebuilt past three liars, with no violation |

At 1M the p99 of a second was mostly 220 to 420 ms until the liars returned, then up to 1.7 s, and 350 to 700 ms to the end.

At 2M neither kind of process was short of processors: a server's used 2.5 of 8 cores, and a relay's 1.5 of 4. Commits took 2 to 4 ms on nine servers. *Our first guess was packets.* Flushed entries made
a server commit up to some 800 times a second, with an answer to many relays each time, and TLS wrote each 16 KiB by itself. So we had relays write every 10 ms, in one call, and
kept urgent commits 3 ms apart. That was no better, and the next commit removed it.

That run also showed where the time goes. TCP's own round trip from a relay was 10 ms to two servers, and 220 to 400 ms to seven, two of them in its own site. So the queue
is below the servers' sockets, in the tunnels or on the way. Each server has to take about 200 MB a second, and the tunnel's busiest thread was at 72% on a server that kept up.
The seconds-long waits are probably those of loud hosts, whose window of 4 MiB is too small for such a round trip: quiet hosts' p99 stayed under 2 s.

**We do not know yet whether that limit is the machines' or ours.** We tried plain TCP on the same machines, but started it late, so its figures are void. An earlier test carried 384 MB a second from 16 senders.
Our own hedges, resending and repair all add traffic just when a link is full, and we have not measured how much. The next steps are these:

1. Measure plain TCP from 40 senders, and from 20, on the same machines as the run.
2. Count a server's incoming bytes by their kind, and hold back resending and repair by the relays' round trips. Today they go by the server's commits and processors, which cannot see this queue.
3. Try 20 relays against 40, and a longer linger.
4. Find a cheaper shape to tune with. A run of this one takes nearly 1,000 cores, two thirds of them for the hosts.
