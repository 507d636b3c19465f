# When a server counts as writable

**Part.** Doubting.

**Subject.** Two ways in which `status` promised writes that had stopped, and one in which it was out of date.

**Status.** Stands.

## The problem

Six equal hosts filled the servers' disks. All were held back with 29% of each disk free, since hosts that write alike meet the bar together (R27). For 54 s nothing was saved, and
`status` said that writes go on if three more servers fail. It looked only at whether a disk counted as full.

Agreement adds a second way. A server that answers `status` may hear too few peers to agree on anything.

And with 40,000 hosts a server compares itself with its peers every 30 s, so its "ready" can be that old. The table said so only in a last line, and not for which server.

## Options

| Option | Outcome |
|---|---|
| Have the server call its disk full while it holds back most hosts. | It needs no new field. But a full disk also leaves the margin of saved entries, which would be a false alarm. |
| Compare the count of held-back hosts, which `status` had, with the number of hosts. | That count includes dead hosts whose repair is held back, and lasts for a minute after the last refusal. `status` would say that writes have stopped long after they went on. |
| Count the lives that have offered a new record in the last minute, and those whose last such offer was held back. | Chosen. It follows the servers within a second in both directions. |

The two counts travel with the server's word on agreement, since peers of the old release parse its status and refuse a longer one. An old server refuses that question,
which is how `status` knows whom to name before the switch.

"Most" means more than half. So the only host of a cluster stops its writes by being held back, and one flood among two hosts does not.

One function decides, for the table, the metric `shardwitness_server_writable` and `/readyz`. While the switch spreads, only the larger of the two groups of servers counts, since no host can use both.

## Damage that a start finds

The alert went by the increase of a counter, and a start counts its damage before the first scrape. It now also fires for any count of a process that was not there half an hour ago.
That compares start times, and not a start time with Prometheus's clock, so a boot that takes hours or a wrong clock hides nothing.

A segment that was deleted while the server was down was not counted at all. The catalogue names it, but does so too after a power cut that follows a merge. The two differ in that a merge leaves a
segment which the catalogue does not know, and which begins no later. If a deletion and such a power cut come together, the deletion can go uncounted. It is repaired all the same.
