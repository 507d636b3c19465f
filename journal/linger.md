# How long a batch waits

**Part.** Saving.

**Subject.** How long a batch waits.

**Status.** Partly replaced by [linger-by-processors.md](linger-by-processors.md).

Until its batch is cut, an entry is on its host alone, and an intruder can take it back. But each batch costs a
signature, ten messages and ten stored headers, whatever it holds. The wait, the *linger*, trades one for the other.

## Fixed, against adapting

`swlab run workloads/steady.json --duration 10s --linger …` (1,000 hosts, 50,000 entries/s), with honest servers for the
rebuild, on a quiet 32-core machine. The code is 18484a8 with a timer slack of 1 ms. One run each, zero violations. So
short a run overstates stored bytes (3.71 over 20 s) and CPU; two runs that do the same work, 80 ms and *by load*,
differ by 9% in CPU.

| linger | p50 ms | p99 ms | batches/s | stored per byte | CPU s a million: servers | emitters |
|---|---|---|---|---|---|---|
| 20 ms | 26 | 41 | 22,100 | 4.98 | 42.9 | 61 |
| 40 ms | 38 | 62 | 15,800 | 4.39 | 40.5 | 57 |
| 80 ms | 58 | 96 | 9,500 | 3.81 | 29.6 | 38 |
| 170 ms | 99 | 182 | 5,300 | 3.42 | 22.0 | 27 |
| **by the servers' load** (80 to 170) | 57 | 96 | 9,500 | 3.82 | 27.1 | 36 |
| also by the host's own rate | 48 | 95 | 10,000 | 3.86 | 27.4 | 37 |

![p99 against stored bytes and CPU](../docs/images/linger.svg)

Of the fixed ones, only 80 ms has both a p99 under 100 ms and under 4.0 stored bytes. Here the servers are nearly idle,
so adapting to their load gives just that.

It matters at full size. On ten 8-core servers, with 2M entries/s from 40,000 hosts (one run each, on early code):

| linger | batches/s a server | |
|---|---|---|
| 80 ms | about 350,000 | collapsed: 56% saved, the rest refused |
| 170 ms | about 200,000 | 84% saved; some load machines started late |

Going by the servers' load gave a p99 of 146 ms at 0.5M entries/s, 202 at 1M, 216 at 1.5M and 291 at 2M. That was after
other fixes, so it is not a like comparison. Still, no fixed linger serves both ends: 80 ms did not survive the full
fleet, and 170 ms doubles the window of a small one.

## By the host's own rate

Two kinds of host gain little from waiting: one so quiet that no second entry will come, and one so busy that its
header hardly counts. Commit 18484a8 keeps each host's recent rate, and shortens the linger, to a quarter at most, if
under 0.25 or over 16 entries are expected in it. On uneven traffic (the same workload with a skew of 1.3):

| | p50 ms | p99 ms | quiet hosts' p99 | batches/s | stored per byte | CPU s a million: servers | emitters |
|---|---|---|---|---|---|---|---|
| **by the servers' load** | 45 | 93 | 96 | 4,700 | 3.36 | 21.8 | 26 |
| also by the host's own rate | 21 | 91 | 90 | 5,400 | 3.43 | 25.6 | 33 |

It halves the median and leaves the p99 where it was, since the hosts in between still wait in full. It costs 17% more
server CPU, which is already over its target ([one-machine.md](one-machine.md)). The p99 is the figure that we follow
([main-job.md](main-job.md)), so the next commit removed it. We had expected the quiet hosts to gain, and they hardly
did. A fleet of mostly idle hosts might; that was not run. Whoever needs one entry saved at once can flush it, which
took 7 to 22 ms in these runs.

## The linger in detail

These are tuning, and no promise rests on them.

A batch is cut when it is full, on request, or after the **linger**. That is 64 ms, or 32 once the batch has 24 KiB. Two things lengthen it, and neither three liars nor one relay can bring them about.

- It grows to 140 ms with the median of the loads that a batch's seven receipts report. A server reports at least the load of the seventh least loaded server that it hears, which [follows its spare processors](linger-by-processors.md).
- While both of a host's relays are slow, it is a quarter of the quicker one's time, or two thirds if the servers ask for the longest linger too, and at most half a second.
