# A link that is nearly full

**Part.** Saving.

**Subject.** Seeing a queue below the sockets, sending fewer packets, and a server that returns to a busy fleet.

**Status.** Stands.

## The problem, and how we knew

The [first runs of the whole fleet](fleet-by-relays.md) had a p99 of 17 s at 2M entries a second, with processors to spare everywhere. TCP's round
trips showed a queue below the servers' sockets. We did not know whether the machines or our own traffic had caused it.

**Plain TCP came first.** Forty senders wrote to ten 8-core virtual servers in three sites 30 ms apart, and each message was answered. Each row is one
run of five seconds, and the figures are those of the median sender. Each server's traffic goes through a software tunnel that has one thread.

| MB/s into each server | Writes | Answers | p99 of the seventh answer, ms | p99 of the last | The tunnel's thread |
|---|---|---|---|---|---|
| 240 | every 4 ms, in pieces of 16 KiB | every 1.2 ms | 34, 35 | 52, 56 | 70% |
| 240 | every 4 ms, whole | every 4 ms | 35 | 41 | 45% |
| 240 | every 10 ms, whole | every 8 ms | 39 | 45 | 50% |
| 330 | every 4 ms, in pieces | every 1.2 ms | 34 | 55 | 75% |
| 330 | every 4 ms, whole | every 4 ms | 35 | 74 | 53% |
| 440 | every 4 ms, whole | every 4 ms | 48 | **209** | 56% |
| 440 | every 10 ms, whole | every 8 ms | 44 | **521** | 59% |
| 440 | the same from 20 senders | | 43 | **340** | 57% |
| 440 | the same from 40, with BBR | | 42 | **243** | 60% |

The first row is how we were sending. So the machines carry the fleet's 240 to 270 MB/s, but we were using them at 70% before anything had gone wrong.
They do not carry the doubling with three servers out, when the last answer is the one that counts. Twenty senders were no better than forty.

Then we read the code for whatever sends more when a server is late, and counted each in a run.

| When a server is over 100 ms late | It costs that server's link |
|---|---|
| Its peers' lists show batches that it has not got yet, so it repairs them | four more shares of each |
| Its words leave those batches out, so hosts resend them, at up to three times the live rate | one more |
| Hosts hedge, once the seventh server is late | a tenth to a fifth more |

All three were paced by the wait for a commit and by the processors in use. A full link shows in neither.

## Seeing the queue

| Option | For | Against |
|---|---|---|
| The server reads TCP's round trip from its sockets | No change on the wire | Delayed acknowledgments add 40 ms on a quiet connection. It misses the server's own unread bytes, and the simulator has no TCP. |
| The relay times the server's receipts, and holds back resending itself | No change on the wire | Only the server can hold back repair. |
| **The relay writes its clock into each frame** | It sees the relay's socket, the link and the server's socket alike. | Three bytes a frame, and a relay can lie. |

We built only the third. A frame has queued for as long as it took beyond the quickest frame of its connection, and a server goes by the median of its relays. That time
is simply added to the wait for a commit, so the existing pacing of repair, resending and the linger all follow it. It is the metric `transit_wait_seconds`.
Hosts that go direct have no say, since a thief could have most of their connections. So a cluster without relays is as blind to its links as before.

### Relays that lie about the queue

Most of the relays together could slow every rebuild to the pacer's least rate. We thought of three ways to check their word, and built none.

| Option | Against |
|---|---|
| Believe a queue only while the link carries about as much as it lately has | Relays that lie from the start keep that figure low. And a server that has become slow, or whose link has shrunk, would disbelieve a true queue. |
| Let the rate rise now and then, to see whether the link carries more | That adds load to a link that is truly full. |
| Have four peers confirm it, by the time that a ping takes | A link that queues each connection apart, or drops packets early, delays no ping. |

We took the relays' say away instead, where it was worth least. They time the way into a server, and a rebuild's answers go out. So investigators have a pacer of their own, which
goes only by the disk and the processors. Repair still gives way to the relays. The price is that nothing holds back a rebuild which fills a server's way out. That has not been measured.

One host of 2M entries was rebuilt on one busy machine with 32 cores, while another wrote through the only relay. The lying relay's clock ran at half speed.

| Millions of entries a second | Honest relay, three runs | Lying relay, six runs |
|---|---|---|
| Before | 1.38 to 1.76 | 1.18 to 1.27 |
| After | 1.71 to 2.02 | 1.60 to 1.97 |

## Fewer packets

We had [tried this](fleet-by-relays.md#at-full-load) and taken it out again, because that run was no better. *That was the wrong conclusion:* a run that has collapsed
shows nothing about what keeps it from collapsing. This time one run changed its settings as it went. It had 40,000 emitters at 2M entries a second, with the hosts'
signature checks switched off to halve the load machines, so it says nothing of the hosts. The figures are of the median server and relay.

| Linger, ms | Relays write | Urgent commits | Packets in, out (thousands) | MB/s in | Tunnel | A relay's p99 for seven receipts, ms |
|---|---|---|---|---|---|---|
| 150 | whole, 5 to 10 ms apart | 3 ms apart | 9, 12 | 225 | 68% | 47 to 49 |
| 110 | the same | the same | 10, 12 | 240 | 69% | 49 to 54 |
| 80 | the same | the same | 10, 13 | 255 to 265 | 70% | 50 to 57 |
| 80 | whole, every 4 ms or at once if urgent | at once | 15, 16 | 270 | 75% | 50 to 86 |
| 80 | the same in pieces of 16 KiB, as before | at once | 25, 20 | 265 | 80% | 57 to 60, and the slowest server fell up to 277 ms behind |

A fleet flushes 2,000 times a second, so letting urgent offers skip the spacing left none. They now keep to it, which removed a signal from the fanout. A relay writes every
6 ms and a server commits at most every 4. The ten writers keep to one beat, or seven near servers would save a batch before the other three had been sent it.

**We do not know how much of the gain is due to which change.** The machines differ from one cluster to the next by more than these rows do, and we did not run the old code on this one.

## The linger

It used to grow with a server's rate of records, and was at its longest, 170 ms, at the fleet's ordinary load. That alone put the p99 over 200 ms. The rate no longer counts.
A server asks for larger batches when offers wait, or when 65% of its processors are in use. Going from 80 to 150 ms saves 13% of the link and a quarter of the records.

A server's word counts only if four of a batch's seven give it. On one cluster a server was dead and two were on crowded machines, so every save waited for a fourth that was 80 ms
behind, and the linger stayed at 80 ms. A host now also lingers longer when both of its relays take over 120 ms. One relay cannot cause that, nor can three liars.

Sending flushed batches by only one relay when a host has a backlog saved 3% of the bytes. That is not worth weakening R32, so it was never more than a switch in that run.

## A server that returns

Three servers were killed for 15 s at full load. Thirty seconds after their return each was taking a third of the live shares, and had gained nothing on its backlog.

- Each host's checkpoint has to be cleared with six peers (R16), and until then each batch under it became a question of its own: 250,000 a second, of which most were refused for lack of room.
  Only the checkpoint is asked about now. *Our first version of that was wrong:* it dropped any question whose stream had been settled meanwhile. But such an offer has not been compared
  with what repair brought in. We found it by reading, and `doubt.remains` now says which doubts can lapse.
- With a thousand hosts resending through each relay, a request waits there for many seconds. The host gave up after ten and sent it again by its other relay, and the server began to repair the stream
  after seven. Both now wait their turn. A request has a number of batches and not of bytes, so a loud host is not left for last.
- A server refuses backfill once a second's worth is waiting, and forty relays' windows were just that at its slowest pace. It refused 50,000 to 100,000 shares a second that had crossed its link. We infer
  that cause from the figures, since the metric does not say which refusal it was. The windows are halved.
- A relay went on resending to a server for which it was skipping live shares. That only turned one long hole into many short ones, which repair is slowest at.

## The load machines

With a thousand emitters in one process, its collector ran for 130 ms in every 1.2 s, and the load was up to 90 ms late on the median machine. That counts as time to saved, and no real host has it. Eight processes
of two threads each on the same machines were worse, probably because they had too few threads for their syncs.

## The whole fleet again

These three runs are of bee687f, at default settings, with 40,000 whole emitters that checked every signature. They had 40 relays and 72 load machines. Of 87 machines
of 8 cores, the ten that were quickest in a short test became the servers, and the five slowest were left out. The load machines still lost up to 3 cores to other tenants.

| Run | p50, p99 (ms) | p99 before any fault | |
|---|---|---|---|
| `fleet.json` | 165, **557** | 573 | 512 with the three liars, and 565 after. All 139,998,388 entries were rebuilt past three liars. |
| The same, with `GOMAXPROCS=24` for the loads | 188, **28,705** | 387 | 2,048 with the liars, and it **collapsed** as they returned. All entries were saved in the end, and rebuilt past three liars. |
| A relay killed, one hostile, three servers killed, and then the doubling | | 434 | 362 and 381 in the relays' faults. It **collapsed** once the three were gone. 120,543 entries were refused, and 4.5M were still in the spools when we stopped the loads. Only receipts were checked. |

**In the steady state the tail is mostly the load machines'.** In the first run a relay had seven receipts after about 50 ms on average, going by its open offers. But the load itself was up to 677 ms late.
A load machine's own p99 was about 350 ms where it lost nothing to other tenants, and 600 to 950 where it lost over two cores. More threads helped, probably because a thread that waits for a sync
keeps its processor for a while. With them, the best machines had 220 to 280 ms. So we have not shown 160 ms on any machine, and the lab needs cheaper hosts or more machines before it can.
Flushed entries had a p99 of 426 ms.

**The collapse is ours.** In both runs one of the ten servers could not keep up, and was 300 ms and more behind. That is harmless until three others are gone. Then no save is quicker than that server, the
backlog grows, and after five seconds 40,000 hosts suspect their relays. Each tried a further one and sent its backlog by that too, and some went direct. At the worst the relays took in 478,000 batches a second,
and a server stored 117,000 on a link that was full. The rest were copies. The fleet did not recover while the load lasted, and in the second run it had saved everything about 20 s after the load had ended.

A further relay now gets one offer at first (a0b513d). That has not been measured on the fleet, and we doubt that it is enough. A relay serves its streams in turn, so a spare with one offer always looks quicker
than a main route with a backlog, and each changeover sends that backlog again. What a host lacks is a way to tell overloaded servers from a slow relay. The receipts' signed times could give it that.

In the second run 6,260 findings said that a host had not been recording. We did not look at them. They may be freezes of the overloaded load processes.

**Catching up misses too.** In the first run the three liars came back 33M entries behind each. One that we looked at took in few live shares for the first 15 s, and none had gained on its backlog when the load ended after 25.
(The run's `catch_up_s` is void, since we then restarted them as liars.) Their links were full at up to 350 MB/s, which leaves at most 90 for the backlog. By arithmetic, an absence of 30 s then takes at least 70 s to make up, and half the absence needs a link of 700 MB/s.

## Ten minutes away

One server was paused for 600 s under 40,000 hosts, at 120,000 entries a second, which is what these disks hold for so long. The hosts shared twelve emitters and went direct, and half of them were killed 10 s before
the server woke. This was e13cdd4, in one run. The p99 was 181 ms during the pause, and 140 in the 140 s of load that followed.

**The server was 71.4M entries behind, and still 11.3M when we stopped it after 400 s.** The target is 300 s. With that server and two others lying, every saved entry was then rebuilt. One killed host was `incomplete`.

- For the first 70 s it gained only 50,000 entries a second, on five cores. Every five seconds each living host asked it about each of ten epochs, and each question had it open a checkpoint.
  A host now asks only about as much as it can resend next (c0e7cbf).
- The sweep compared all 40,000 streams every 2.5 s while it left them to their hosts, the dead ones included. It now looks less often.
- Without load, repair made 300,000 to 400,000 entries a second of the loud hosts, and about 1,000 epochs a second of the quiet ones. A fifth of that went on the catalogue, whose [compactions had stopped](scattered-holes.md).

None of those three changes has been measured in this shape.

## The rebuild, on real machines

One 8-core machine rebuilt slices of a 76 s run of the fleet past three liars, at 3c01585. That was before most of [its tuning](filling-eight-cores.md). Each figure is of one run, and it held under 800 MB.

| | Entries | Entries a second | MB/s of the link |
|---|---|---|---|
| As raw bytes | 24.4M of 6,590 hosts | 680,000 | 300 |
| As JSON, which wrote 12 GB | 9.2M of 2,558 hosts | 390,000 | 175 |
