# The write path's cost on one machine

The target is 16 s of server CPU, all ten summed, for a million entries of `workloads/peak.json`. **It is missed:** the
work below took it from 57 s to 31 s. One emitter at 50 entries/s should take 1% of a core, and takes 2.9%.

Figures are from a quiet 32-core virtual machine (AMD EPYC) unless they say *busy*, which was the same kind of machine at
a load average of 90 to 200. Every run had zero violations. Each figure is one run; where there were more, all are given.
*Before* is bab9f22.

## Where it went

`perf record -g` on the ten servers at 100,000 entries/s (busy). Checking and filing shares was only a fifth:

| | |
|---|---|
| Go's monitor thread, which polls every 20 µs after each wake-up | 21% |
| Go's scheduler, waking and parking threads for 32 cores | 18% |
| checking and filing shares | 20% |
| the log: encoding, writing and `fdatasync` | 14% |
| reading from sockets | 8% |
| building, signing and sending receipts | 11% |

By arithmetic, each server woke for about 1,100 messages and 300 commits a second, with some 16 shares in a message.
We had suspected the direct write to a growing file. With its sync it was 10%.

## What was kept

1. **Small groups are committed 12 ms apart, not 4.** Small is under 512 kB, some 500 records, so a server at 200,000
   records/s does as before. An urgent offer still commits at once. The extra wait is left out of the load that the
   server reports, or idleness would have read as load.
2. **An emitter of many hosts ticks every 16 ms, not 4**, while the servers report almost no load and a tick has under
   160 hosts. Lingers are rounded down, so this costs 5% more batches instead of time.
3. **A quiet server keeps to one core** (`internal/cli/cores.go`), as `emit` did. It takes them all back within 50 ms
   once it uses three quarters of that one, or goroutines queue for it. The second test came from thinking, not from a
   failure: reads of a cold disk hold a core without using it.
4. **A timer slack of 1 ms**, which is the only handle on the monitor. We first changed it along with the cores. But
   setting it on all threads stops the process until each has left its system call, a slow `fdatasync` included. So it
   is set once, at the start, and holds under load too.
5. **Rewriting keeps its memory** for the next log. Having the kernel clear fresh pages was 10% of the profile once the
   rest had shrunk, and four fifths of rewriting. It is 5% now, for logs that are larger than any before. A short run's
   peak memory rose from 290 to 410 MB.

100,000 entries/s for 12 s, no faults:

| | CPU s a million | p99 ms | flushed, p99 ms | stored per byte |
|---|---|---|---|---|
| before | 54.5 | 91 | 24 | 3.73 |
| 1, 2, 5, slack 0.3 ms, all 32 cores | 29.4 | 98 | 48 | 3.77 |
| the same on two cores | 25.7, 28.6 | 96, 97 | 27, 19 | 3.77 |
| the same on one core | 25.1, 26.2 | 97, 98 | 19, 26 | 3.78 |

To tell the slack's share (busy; 8 s, three clusters at a time): before, 36.8; with 1 and 2 alone, 30.5; with a slack of
1 ms too, 27.2; with one core instead, 28.8; with both, 25.4. Among the servers of one run, those given 1 ms used 17-18%
of a core where those with 0.3 ms used 20-21%.

The whole workloads, at 5eb2b7c. That also has e9504fb, by which catching up steps back:

| | CPU s a million | p99 ms: whole run | before the kill | during it | catching up | flushed | stored |
|---|---|---|---|---|---|---|---|
| peak.json, before | 57.1 | 354 | 92 | 95 | 516 | 268 | 3.46 |
| peak.json, after | 31.3 | 223 | 118 | 97 | 293 | 119 | 3.52 |
| steady.json for 20 s, after | 29.2 | 98 | | | | 14 | 3.71 |

The 118 ms is worse than before and is not explained. The same figure was 99 ms on the busy machine. The emitters' CPU
on peak.json fell from 307 s to 232 s.

## Under heavy load

To see that a busy server was not hurt: 4,000 hosts with a linger of 12 ms, and `GOMAXPROCS=8`, alternately. One machine
cannot give ten servers 200,000 records/s each, so that case itself was not run.

| records/s a server | | p99 ms | server CPU s |
|---|---|---|---|
| about 90,000, for 7 s | before | 623, 106, 80 | 60, 61, 67 |
| | after | 41, 54, 43 | 51, 50, 50 |
| about 105,000, for 10 s | before | 266 | 92 |
| | after | **451** | 84 |

The last pair came first, and worried us. Both of its runs waited for the host's processors (11 s and 18 s), as did the
first two *before* runs above (167 s and 50 s), so only the pair of 80 and 43 is clean. The heavier pair was not repeated.

## What is left

A profile of all of peak.json (busy, slack 0.3 ms) had 205 s. About 55 s of it fell to the catching up after the kill.
The rest is spread wide: checking and filing shares 44 s, much of it SHA-256 that the format asks for; scheduler and
monitor 31 s; commits 25 s; rewriting 20 s; reading sockets 13 s. A hundred flushed entries a second mean about a
hundred commits a second on each server, whatever the spacing. No single item would bring 31 down to 16.

- *Huge pages for the heap.* Collapsing three running servers' heaps from outside saved them about 7% against their
  neighbours (busy). Go has no setting for it, and doing it from inside means guessing at the runtime's mappings. Not kept.
- *A longer linger* is the other lever, and costs the main figure: see [linger.md](linger.md).
- Not tried: socket calls that do not wake the monitor, and ticks that all emitters share.

## One emitter at 50 entries/s

Lines of 300 bytes on standard input, the servers on the same machine, 10 s of the threads' run time. Memory was 29 MB.

| | of a core |
|---|---|
| before | 3.5%, 3.6% |
| with the timer slack | 2.9%, 2.9% |
| and `--linger 170ms` | 1.9% |
| and `--linger 500ms` | 1.3% |

Half of it is what each of ten batches a second needs, done with cold caches: ten TLS writes (16%), the receipts with
seven signature checks (19%), a sync of the spool (10%), and cutting and signing (4%). That alone is over 1%.

We guessed that much of the rest came from waiting for standard input in a blocking `poll`, for which the monitor has to
take the one core away at every line. We built a wait through Go's own poller, and also made `emit`'s watchdog tick more
rarely. That gave 2.82% against 2.79% (busy), so it was thrown away.

## A fault in the measure

Short runs reported from 3.8 to 7.5 stored bytes per byte for the same data. Servers rewrite their last log 2 s after
the load ends, the lab looked after 3 s, and so it often counted that log twice. It now waits until the folders' size
stands still, and counts the servers' CPU up to then, that rewriting included. The 8 s runs above predate this.
