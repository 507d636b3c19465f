# Should a relay keep what an absent server has missed?

**Part.** Keeping.

**Subject.** Hosts that resend, against relays that keep what an absent server has missed.

**Status.** Replaced by [replay.md](replay.md).

## The choice

A server that returns can get its shares from the hosts, which resend them (R31), or from its peers, which cost four shares for one
([resend-or-repair.md](resend-or-repair.md)). A relay has had every one of those shares in its hands. It could keep them, and they would then outlive their host.
Hosts have to resend in any case, since no promise may rest on a relay. So the question is whether a relay's memory is worth having as well.

Commit bfa8224 builds it, in about 300 lines, and the next commit removes it.

- A relay keeps a share only if its batch has seven receipts, it has seen the batch's checkpoint saved, and the server was never sent it.
- The shares are kept as on the wire, in a quarter of the relay's memory. When that is full, the largest backlog loses its oldest epoch.
- Before it sends an epoch as backfill, the relay asks the server what it holds of it, as a host does. So whoever comes second finds the work done.
  The other way was to keep the server's word from the host meanwhile. But a host asks by its spare too, which knows nothing of that memory.
- The server leaves a stream to others for a while even if its host is gone.

All figures are of 3c01585, with and without that commit. **They are from a machine of 32 cores at load averages between 50 and 580.** The two ways ran side by side.
So the bytes and the memory can be trusted, the CPU roughly, and the times only against each other.

## An open link

100 whole emitters with Zipf rates wrote 40,000 entries a second through two relays, and server 9 was dead for 30 s. In the second pair of columns, half of the hosts were
killed 2 s before it returned. Each cell has three runs. Everything was rebuilt past three liars, with no violation.

    scripts/narrow-link 40gbit workloads/server-away.json --hosts 100 --rate 40000 --duration 44s

| | Hosts resend | Relays also keep | Half gone: hosts resend | Half gone: relays also keep |
|---|---|---|---|---|
| Level after, s | 9.5, 8.1, 9.2 | 8.7, 8.4, 6.9 | 12.1, 7.6, 7.0 | 9.3, 8.6, 10.4 |
| p99 meanwhile, ms | 397, 287, 328 | 379, 287, 334 | 1,106, 297, 330 | 412, 291, 326 |
| Bytes into it, for each byte into a server that stayed | 3.4, 3.5, 3.5 | 3.2, 3.5, 3.4 | 3.5, 3.6, 3.6 | 2.8, 3.7, 3.3 |
| CPU of the hosts, s | 61, 68, 70 | 62, 69, 72 | 52, 58, 61 | 51, 58, 61 |
| Of the relays | 19, 23, 25 | 21, 25, 27 | 17, 21, 23 | 19, 23, 24 |
| Of the servers | 36, 41, 45 | 37, 41, 43 | 34, 39, 42 | 34, 39, 40 |
| A relay's peak memory, MB | 175, 159, 161 | 405, 437, 393 | 128, 128, 121 | 401, 382, 360 |

Only the relays' memory and CPU tell them apart. *Our mistake* was the size. The bytes show that repair did most of the work either way: a server leaves streams to
others only while it lacks a million entries, and this one lacked 1.2 million.

## A narrow link

In a fleet the returning server's link is the limit, and live writes take about five eighths of it. `scripts/narrow-link` makes it so on one machine. Each row is one run of each way.

| | | Hosts resend | Relays also keep |
|---|---|---|---|
| 200 hosts, 40,000 entries a second for 70 s, 52 Mbit/s | Level after | **not in 230 s** | 128 s |
| | Bytes, as above | 5.7 | 3.1 |
| 100 hosts, 12,500 a second for 90 s, 17 Mbit/s, scaled | Level after | **not in 265 s** | 197 s |
| | Bytes | 2.3, unfinished | 2.4 |
| The same, with half of the hosts gone | Level after | **not in 265 s** | 137 s |
| | Bytes | 7.7, unfinished | 2.0 |

*Scaled* means that the million entries, the time that hosts get to queue, and the windows and the floor of backfill were changed for a fleet 160 times smaller.
In an earlier try we scaled the pacer's least rate too, and then neither way finished in any run.

Here the memory did better, and both ways did badly: the link had room to finish in about 50 s. In the first row the server had repaired 1.8M entries, where it had missed 1.2M, so it also
repaired live writes that were queued behind its own fetches. At one look the link was full, and no entry was stored for three seconds. That is a fault of repair, which a relay's memory only hides in part.
At 6f6594c, where repair fetches only the batches that an epoch lacks, the first row without the memory still did not finish, with 4.6 bytes for one.
The cause has since been [found](narrow-link.md).

## At full size (an extrapolation)

Each of 40 relays sends each server 6 MB a second, and a server's link carries 380. After 30 s a server lacks 7.2 GB.

| | Hosts resend | Relays also keep |
|---|---|---|
| All hosts are there, and 140 MB a second are to spare | 51 s | 51 s, less the few seconds until the hosts have asked |
| Half are gone, and 260 are to spare | 69 s, since their half is repaired | 28 s |
| Memory on each relay, for one server; for three | none | 180 MB; 540 MB |
| An absence of ten minutes | 10 MB of each host's spool | 3.6 GB on each relay for each server, of which a seventh fits |

## Why it went

Both ways send the same bytes over the same link. The memory gains only for hosts that vanish during a short absence, and those are repaired without it. It costs a relay
up to three times its memory, and is a third way to fill a server, which has to be kept from racing the other two. So we keep resending, and the narrow link is to be mended in repair.
These runs do not show that resending is the quicker way. If hosts often vanish in thousands, bfa8224 is where to start.
