# Catching up in what live writes leave free

**Part.** Keeping.

**Subject.** Why a return made seven healthy servers slow, the grants that share out a link, and why hosts no longer fill a server that is far behind.

**Status.** Stands.

## The problem, and how we knew

When three killed servers returned, the scale model had a p99 of 352 to 791 ms for nearly a minute, against 150 without a fault. We read four servers' metrics each second of one such run. The links carry 445 MB/s at the fleet's size.

| | Link, MB/s | Queue, ms | Cause |
|---|---|---|---|
| Any server, before the return | 320 | 2 | |
| One that has returned | 445 | 300, growing to 6,000 | Resending was never held under 16 MB/s, which is five times the model's link. Repair aimed at a queue of 500 ms. |
| A healthy one, in the first 10 s | 350 to 400 | 0 to 29 | Each resent batch is voted on, echoed to nine peers and asked about. So is each live one that comes late. |
| A healthy one, afterwards | 400 to 460 | 1 to 61 | It gathered three shares of each piece that it made. |

Any queue of over 10 ms also lengthened the hosts' linger.

## The design

Nobody sends a server anything but live writes faster than it has granted (R17). The receiver pings each peer with a rate, and the peer paces its answers to that, 2 ms' worth at a time. The answer to the ping has the peer's clock,
which shows the queue on the way in. The total grows while it is used, and is cut when there is a queue. It is divided so that small demands are met, and large ones share alike.

| Option | Verdict |
|---|---|
| Pace the questions, and let the answers come as they will. | No change on the wire. But one piece is 120 ms of the model's link, and one question's answers are 70 ms of a real one. Not built. |
| Time the round trip. | It includes the peer's queue, so each server would give way to the others' repair. Not built. |
| Credits in bytes, by deficit round robin. | A credit that is spent at once is a burst. A rate that lapses is a credit that is spread out. |

That replaced the throttle's pings and its search for a limit, the limit on gathering, the raised guesses, and fetching bit by bit. The tests of a link of 1 Mbit/s pass without them, since no link is flooded any more.
The bounds on memory and each visit's window remain, since they are against thieves.

Sizes did not go into outlines, which come from indexes that have none. A piece's sum has its exact size. The guess now only chooses how to fetch a hole, and one that proves large is made after all.

## Resending or repair

These are single runs of the scale model on a fake clock, with the grants. Three servers were away for 14 s, and 215,000 entries behind. The p99 is 144 ms without a fault.

| | p99 in the first three seconds, ms | Later | Gained in 30 s |
|---|---|---|---|
| Both, with repair waiting for busy hosts as before | 362, 753, 820 | 144 to 259 | 40,000 |
| Resending alone | 370, 321, 232 | 144 to 202 | 52,000 |
| Repair alone | 220, 225, 208 | 145 to 184 | 57,000 |
| The same, with pieces cut to the link; two runs, after 8 and 5 s away | 253, 313, 301; 227, 246, 208 | 153 to 199 | about 5,000 a second |

Resending used to be the cheap way. Since agreement it costs each of nine peers about 170 bytes a batch, which is what makers gather for it. The peers cannot put that off, as they can making, and it takes the hosts' and the relays' processors too.
So a server that is far behind gives no word, and hosts resend nothing. That removed all the guessing of whether hosts are busy, which was last in 5d181f0d. Resending remains for small gaps, and for a stream at which repair has failed.

Most of a fleet's holes are under 32 KiB after a short absence, and those came as four shares each. Pieces of many hosts now share a question, so holes from 4 KiB are made.

## What went wrong on the way

- **Whole pieces on a slow link.** A maker is silent while it gathers, so takers gave up on it, and its work was wasted. A piece is now at most an eighth of a second of the link, or 64 KiB.
- **Pings that shared connections with fetches** often waited for a handshake. And a peer that was first timed while the queue stood made that seem its distance, which gave queues of 230 ms.
- **A total that grew while two fifths of it were used** let all sources burst at once. With 0.65, and a connection for the pings, the p99 of the queues fell from 46 to 59 ms to 24 to 43.
- **Pings alone miss a queue in the sockets.** On real machines the offers waited for 1 to 2 s while the pings met nothing. So [the relays are heeded for a while](bugs/relays-clocks-slow-repair.md).
- **A total that had met a queue once stayed timid.** On real machines it grew by a third in four seconds after the load had ended. A queue is now forgotten after 25 lags.
- **Nine lists at once,** as in a probation, took 22 MB/s when the link had 10 to spare. They now come a second apart.
- **Jitter was taken for a full link.** Behind the promise check's proxy, under a light load, a return took over 90 s where it had taken 6. The pings added to that jitter.
  Under 1.5 MB/s of live writes, the sources may now keep 256 KiB or 200 ms in the queue, and the pings slow down once there is one. The same return took 9 s, read every 3.
- **A share of 3% was too much for a server that is the slow seventh.** On real machines it spent 35 µs on a share where its peers spent 22. It now begins nothing while it has a backlog.
- **Far apart, the grants hardly grew,** since an answer is over before its grant can follow. What a link allows in 5 s took 32 s at a round trip of 300 ms, and 116 at 600. With wider grants the first takes up to 21. The second took 43 to 48 with grants that were wider still. It remains slow, and no test of whole servers holds it.
- **Peers of an earlier release** refuse the ping, so no queue was seen, and its p99 was 700 to 900 ms. They are now timed by the round trip, and it is 64.
- **One queue brought three or four cuts,** since the pings that would have shown the first one's effect stood in it. The next cut now waits for those.
- **Waiting for as long as four peers are awaited** made a server wait for a minute for peers that were silent. It waits only while four are sending.

## The processors

Repair left a third of the process's cores free, which says nothing on a machine that is shared. Under a heavy load it now also keeps the whole machine under 80%.

`own-emitters.json` was cut to 34 s with its fault at 6, and run alternately, three times each, on 32 cores with spools and data in memory. Other work on the write path lies between the two commits, and we have not timed the changes apart.

| | p99, ms | In the worst second of the return | Ready after, s |
|---|---|---|---|
| 73d2b7d9 | 532, 549, 1,262 | 876, 938, 1,769 | 4.9 to 6.2 |
| c84520a8 | 98, 100, 134 | 117, 129, 151 | 5.0 to 8.7 |

## A stall of ten minutes

`workloads/long-stall.json` pauses one server of the scale model for 600 s, on links of 1,100 MB/s. The hosts resend nothing to such a server, so the run stands for hosts that cannot. By arithmetic the link needs about 210 s, so two minutes are out of reach.

| One run each | Behind | Level after, s | p99 meanwhile, ms |
|---|---|---|---|
| On the fake clock, after a kill of 68 s | 1.0M | 29 | 136 to 145 in each second, against 137 before |
| In full, in memory, at a low priority on a machine at a load of 40 to 260 | 9.0M | 267 | 360, against 311 during the stall; about 160 against 147 while the machine was quiet |

All 14.4M entries were then rebuilt past three liars. That run also showed `behind_entries` falling to 1 with 80 s to go, since entries counted twice once a new list showed them.

## On real machines

With 40,000 hosts and 2M entries a second, the returned servers had no processor to spare, and repaired 3,000 to 60,000 entries a second. After the load they repaired 550,000 to 700,000, with the link no longer the limit.
For part of that time they received about 330 bytes an entry, so we infer that slow makers had been passed over.

A later run, on better machines, repaired up to 26,000 entries a second under the load, and 580,000 to 970,000 after it. Its profiles show what to take on next:

- A returned server spent 17% of its time on fetching four shares, so makers were indeed passed over.
- A server with many small holes repaired only 30,000 to 43,000 entries a second. It spent a quarter of its time on reading its own headers, to compare them with its peers' outlines.
- Reading the disk took a fifth on both.

## Newest first

A pass takes its newest pages first, for as long as each is filled. Those count as no try, so a thief's junk cannot excuse an older hole. It stops when the disk is short of room, or a thief's flood would take that from the true host's past.
Streams take turns by the page in the order of their names, so the peers read about an hour of all hosts at a time. By arithmetic a whole server then takes 30 days in place of 45. That has not been measured.

## R17 in detail

[The protocol](../docs/protocol/catching-up.md) has the rules and their reasons. These are the details that it leaves out.

- **The link.** A server grants each peer a rate, and the peer sends its answers no faster. Resending has a rate too, and the server answers it no faster. A grant lapses unless it is renewed.
  The grants grow while they are used, and fall while all but three peers' pings meet a queue of over 6 ms. Together they keep at least a thirty-second of the live rate.
- **The processors and the disk.** That work steps back while commits are slower than is usual for the disk, or the processors are busy.
- **A backlog.** While the relays say that the offers of a heavy load queue, a server begins no repair, making or long list, and invites no resending. Relays can lie, so that lasts for 50 s at a stretch, and a third of the time at most.
- A host that floods slows only itself, and a peer has only a few fetches under way at a server. Every length and count from outside is checked against a bound before any work is done for it.
