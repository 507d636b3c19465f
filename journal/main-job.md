# The main job, and the figure to aim at

**Part.** The protocol.

**Subject.** The figure to aim at, and why.

**Status.** Stands.

Figures called *today's* are from the Go benchmarks named, on one core of a 32-core AMD EPYC machine that was doing
other work (load average 5 to 7), Go 1.26, as the median of three short runs. *Earlier* ones were measured before the
design, with throw-away programs on one such machine and five VMs, and were not repeated here.

## The problem

A log store can be made fast in many ways, and most of them do not matter after a breach. We needed one figure to
follow. An intruder's first move on a host is to stop its logging, and whatever is not yet on seven servers goes with it.

| candidate | why not, or why |
|---|---|
| Entries a second | Necessary, but it is bought with long batches, which widen exactly that window. |
| Mean time to saved | Hides quiet hosts and fault windows, and an attacker chooses the bad moment. |
| Time to rebuild | It matters once, and minutes are tolerable. It is the second figure. |
| **p99 from arrival to saved** | It is the window. Chosen. |

The target is 250 ms with 40,000 hosts at 2M entries/s, 30 ms between sites and every fsync real, also with three
servers down or hostile. A run counts only if everything saved is then rebuilt byte for byte with three hostile: without
that, acknowledging without storing would win.

## What others do (earlier; one 32-core machine, median of three)

| | entries/s | CPU s per million | |
|---|---|---|---|
| NATS JetStream 2.15.3, five replicas, syncing always | 323,000 | 32-34 | p99 172 ms on one stream at 50,000/s, batching not counted; no TLS, no secrecy, trusts its replicas |
| rsyslog 8.2302, RELP | 155,000 | 17 | one copy |
| syslog-ng 3.38, secure logging, one core | 90,000 sealed, 71,000 verified | 11, 14 | cannot say where a tail was cut |
| journald 252, sealing, one core | 110,000 sealed, 179,000 verified | 8.6, 5.5 | passes with its newest file deleted |

## What the figure does to the design

A host at 50 entries/s that may wait 200 ms has ten entries in a batch; at 80 ms, about five. So the fleet's load is
some 200,000 to 400,000 small batches a second *on every server*, and what a batch costs matters more than what a byte
costs. Earlier, an 8-core VM was saturated by about 70,000 small messages a second, yet took 500 MB/s in large ones on
1.4 cores.

Today, for a batch of ten 300-byte entries (`BenchmarkBatch` in internal/chain):

| | |
|---|---|
| host: tag, encrypt, disperse, sign, make ten tickets | 50 µs |
| server: check the ticket | 0.36 µs |
| investigator: recover a 4 kB batch and its root (`BenchmarkRecover4kB`) | 13 µs |
| investigator: decrypt and check ten tags | 10 µs |
| investigator: check the header's signature | 57 µs |

The last line is more than the two above it together. That is why a signature may vouch for the headers before it
(R19). By arithmetic, not by measurement, a rebuild of such batches is then limited to about 430,000 entries/s a core.

The decisions that follow from this are in [two-layers.md](two-layers.md), [epoch-secret.md](epoch-secret.md),
[tickets-and-receipts.md](tickets-and-receipts.md) and [bounded-epochs.md](bounded-epochs.md).
