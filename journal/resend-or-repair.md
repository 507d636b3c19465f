# Who fills a returning server: the emitters, or its peers

**Part.** Keeping.

**Subject.** Emitters against peers.

**Status.** Partly replaced by [spare-link.md](spare-link.md) and [replay.md](replay.md).

## The choice

An emitter that still has a batch can send a server its share: one share of traffic, but the batch has to stay in the
spool. Peers can supply it at any age and without the host, but the server has to fetch four shares to get its one.

Both are built. To compare them, each was switched off in turn by a two-line patch at 3001279, in `pickBackfill` and in
`fill`. 200 hosts with Zipf rates, 10,000 entries/s for 60 s, one server paused for 30 s; every host was then rebuilt with
three liars, with no violation. The three variants ran side by side, three times, on a machine at load 120 to 150, so
each round compares them fairly but no time here is a clean one.

| | caught up after (s) | all servers' CPU (s) | emitters' CPU (s) | p99 meanwhile (ms) |
|---|---|---|---|---|
| resending only | 2.6, 3.4, 3.3 | 42.5, 41.8, 44.4 | 31.6, 30.6, 32.7 | 125, 142, 166 |
| repair only | 5.4, 3.1, 2.5 | 47.9, 47.3, 49.6 | 30.6, 29.6, 31.5 | 133, 158, 182 |
| both | 1.2, 3.2, 2.0 | 45.8, 46.1, 47.7 | 31.6, 30.6, 32.7 | 146, 138, 188 |

For 300,000 missed entries, repair cost the servers about 5 CPU seconds more than resending, and resending cost the hosts
about 1. The times do not separate them.

## Why both stay

Repair cannot go: it is the only one that works after the host is destroyed, or for an empty disk. Resending cannot
replace it, but it is cheaper where it applies, and it applies to the common case: the default spool of 256 MiB holds about
four hours of a host at 50 entries/s. Saved batches give up their room to new ones, so it never causes a refusal.

The two raced then, so some of the work was done twice; the last section says what became of that.

## Ten minutes at full size (an extrapolation)

1.2 billion entries are about 96 GB of shares for one server. Catching up in five minutes, beside 0.2 GB/s of live writes:

| | traffic into that server | rate needed | spool on each host |
|---|---|---|---|
| resending | 135 GB with the offers' headers | 3.6 Gbit/s | 10 MB |
| repair | 430 GB | 11.5 Gbit/s, 1.3 from each peer | none |

An 8-core machine, with live load off, repaired about 600,000 entries/s on 3.5 cores, so repair alone would take it 33
minutes. Five minutes need 4M entries/s: some 24 more cores, on top of the 4 that live writes take. On 8 cores at full
load there is nothing to spare, live writes come first, and the target of half the stall is not met at that size.

## What the real machines showed

The first run with 40,000 hosts and three servers returning at once repaired 100,000 to 200,000 entries/s each, with the
peers nearly idle. The profile had two causes, neither visible with 200 hosts.

- Each hole began by asking nine peers for an outline that their lists had just given, and with more workers than pooled
  connections, most questions began with a TLS handshake. Holes are now fetched straight from what the lists said.
- A server that lags holds fragments, and lists them. Every peer checked every fragment's last fingerprint against its own
  disk, in case it was a rival. That check now waits until the peer is ready and its fragments have joined up.

Then repair was too fast for its own good: returning servers ran at 7 of their 8 cores and dropped out of the quorum. The
signal to step back had been the wait for a commit, which stayed short while offers queued in their sockets. It then
also went by the process's share of the processors, and later became [a rate](pacing.md).

## Catching up without showing in the p99

With both running flat out, three servers that returned at the peak on one machine took the p99 to 293-516 ms while they
caught up, and a quarter of the run's CPU went on it. Two changes (35689e2): a server holds back its "kept" so that resending
runs at three times the live bytes, and repair takes only 50 holes a second while resent shares are arriving. One run
afterwards, with light other load on the machine: p99 116 ms while catching up against 100 before the fault, and 102 ms over
the whole run. The price is time: 11 s for a 15 s outage that included a doubling, which is more than half of it.

Repair no longer slows down as a whole. It leaves single streams to their hosts: see [sweep.md](sweep.md).

Since agreement, a server that is far behind is left to repair alone: see [spare-link.md](spare-link.md#resending-or-repair).
