# A link that is nearly full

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
