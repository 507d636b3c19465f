# The figures of earlier commits

**Part.** Doubting.

**Subject.** Every run and every missed target from before the servers agreed.

**Status.** Record.

**No figure on this page is of the present code.** Each names its commit, or says that this was not recorded. All but those of the sections on agreement and after them are older than most fixes in [the journal's list of bugs](bugs/README.md).
[What those have cost](cost-of-the-fixes.md) was measured only with `workloads/peak.json`: from 258f806 to 6a819ef the rebuild became less than half as fast, and the servers took more processor time.

The commits 08ccc2a, 8a0afd8, 97163d0, ada0d15, cbcd7e9 and e6e4332 are not in this repository's history, so their figures cannot be repeated exactly. They were steps of the work that went in as d62db7b.

## The whole fleet, through relays

**The target of 250 ms is missed.** These are single runs of 40,000 hosts that each have a whole emitter, at default settings. The latest are of 08ccc2a, on 237 virtual machines whose links carried only about
200 MB/s into a server. [The journal](small-machines.md) has all of them.

| Entries a second | | p99 to saved |
|---|---|---|
| 2M | More than the links carry. The median was 1.2 s, and the loudest hosts refused 1.2M entries. | **69 s** |
| 1M | No fault; with the first two seconds | 154 ms; **389** |
| 1M | One relay killed; one hostile | 156 ms; 156 |
| 1M | Three servers out; after their return | **414 ms; 475** |
| 1.5M for 10 s | Three servers out | **922 ms** |

The earlier runs had 2M entries a second, on better links. They are of bee687f, before [the collapse was mended](overload.md), with ten
8-core virtual servers in three sites 30 ms apart, 40 relays and 72 load machines. [The journal](full-link.md#the-whole-fleet-again) says what they showed.

| Faults | p50, p99 (ms) | p99 before the faults | |
|---|---|---|---|
| Three liars for 15 s of 70 | 165, **557** | 573 | Nothing was refused, and all 140 million entries were rebuilt past three liars. |
| The same again, with more threads for the loads | 188, **28,705** | 387 | One honest server was too slow, and the fleet collapsed. Nothing was refused, and all was rebuilt. |
| A relay killed, a relay hostile, three servers killed, a doubling | | 434 | The relays' faults had 362 and 381 ms. Then it collapsed likewise, and refused 120,543 entries. |

Most of the time before the faults is spent on the load machines, which each ran 555 emitters and lost up to three cores to other tenants.

## What a host costs, by relays

**One `emit` misses its target of 1% of a core,** and keeps within its 40 MB. These are `BenchmarkQuietProcess` in `emitter` and `BenchmarkWholeEmitters` in `internal/lab/load`,
three runs of each commit in turn, on a very busy machine. The differences in CPU are within the noise. The collections also fell because the lab now gives its emitters a larger heap.
[The journal](emitter-cost.md#a-thousand-whole-emitters-in-one-process) says where the time goes.

| | 1d73970 | d592768 |
|---|---|---|
| 500 whole emitters: heap for each batch, kB | 41, 43, 47 | 18, 18, 19 |
| objects for each batch | 197, 200, 209 | 58, 58, 58 |
| collections in 15 s | 20, 22, 29 | 2, 2, 2 |
| CPU for each batch, µs | 1,005, 1,070, 1,115 | 977, 1,005, 1,062 |
| One `emit` at 50 entries a second, % of a core | 1.83, 1.88, 1.97 | 1.79, 1.88, 1.97 |
| its peak memory, MB | 30, 30, 30 | 29, 29, 29 |

## Rebuilding, near and far

**The rates and the hour miss their targets.** One 32-core machine ran the command and the ten servers, three of them lying, while other work kept it at a load of 30 to 140. *Far* is real TCP with 30 ms added
to each round trip. The output went to memory. The commit was not recorded: the runs were part of the work that went in as d62db7b. These are the ranges of all runs, and [the journal](rebuild-at-a-distance.md) has each one.

| | Near | Far | Wanted |
|---|---|---|---|
| 2,000 hosts of the fleet on eight cores, raw, millions of entries a second | **0.97** to 1.85 | **0.70 to 1.07** | 1.5 |
| as JSON, of text | **0.96** to 1.58 | **1.08 to 1.09** | 1.5 |
| as JSON, of random bytes | **0.79** | **0.81** | 1.5 |
| hosts for each question, at the busiest server | **10 to 12** | **9 to 10** | 50 |
| peak memory, MiB | 749 to 786 | 732 to 786 | 1,024 |
| One day of one host on all cores, millions a second | **1.7 to 3.0** | **0.8 to 1.1** | 4 |
| thousands a CPU second | **267 to 295** | **243 to 260** | 360 |
| Ninety days, 20M entries, millions a second | **1.3 to 1.5** | | 4 |
| thousands a CPU second | **184 to 187** | | 360 |
| An hour, ms: near, of those 90 days and cold; far, of one day and warm | **240 to 610** | **900 to 1,070** | 230 |
| An audit of the fleet's 90 days, core-hours, extrapolated | 420 to **1,390** | | 700 |

On a link of 25 Mbit/s a rebuild fills the link, and ends intact. Beside 50,000 writes a second, it raised their p99 from 93 ms to at most 103, after a first second of 112 or **152**.

## Rebuilding many hosts, earlier

d6c59d4 against 6e45e9d, three runs each, on a quiet 32-core machine that also ran the ten servers, three of them lying. The data is that of `workloads/fleet.json` for
3,000 hosts, 10.5M entries. `rebuild --all` had eight cores, and wrote to memory. Round trips of up to 30 ms were imitated, and there was no real link.
[The journal](filling-eight-cores.md) has more.

| | d6c59d4 | 6e45e9d | Wanted |
|---|---|---|---|
| Raw, millions of entries a second | 0.78, 0.78, 0.84 | 1.64, **1.38**, 1.52 | 1.5 |
| JSON | 0.54, 0.69, 0.69 | **0.78, 0.91, 1.01** | 1.5 |
| Hosts for each question, at the busiest server | 0.8 | **9 to 10** | 50 |
| Peak memory, MiB | 564 to 720 | 749 to 789 | 1,024 |
| One day of one host on all cores, millions a second | 2.9 (2.6 to 3.2) | **3.0** (2.7 to 3.2) | 4 |
| The same, thousands a CPU second | 219 (214 to 234) | **215** (206 to 227) | 360 |

## Peak, on one machine

**The servers' CPU misses its limit of 12 s for a million entries.** These are `swlab run` of the workload `peak`, on a quiet machine with 32 cores. The first two commits
ran in turn, and the last later, on another machine of that kind. None had a violation. [The journal](server-cost.md#the-steady-path-twelve-seconds-are-out-of-reach) says where the time goes.

| | a815284 | 1d4fe5e | cbcd7e9 |
|---|---|---|---|
| The servers' CPU, s for a million entries | 26.5, 23.0, 23.8 | 28.1, 27.1, 28.4 | **27.6, 25.9, 26.1** |
| p99 to saved (ms) | 112, 99, 99 | 143, 132, 145 | 102, 101, 101 |
| p99 before the fault (ms) | 98, 98, 98 | 99, 98, 98 | 100, 99, 100 |
| p99 while three servers catch up (ms) | 179, 112, 110 | 227, 199, 211 | **143**, 113, 121 |
| Their catching up (s) | 8.8, 7.7, 7.8 | 6.0, 6.0, 6.3 | 6.7, 6.4, 6.5 |
| p99 of flushed entries (ms) | 49, 28, 27 | 88, 83, 99 | 29, 28, 29 |
| Stored bytes a byte | 3.55, 3.56, 3.56 | 3.56, 3.56, 3.56 | 3.55, 3.55, 3.55 |
| The emitters' CPU (s) | 236, 223, 229 | 278, 270, 285 | **333, 323, 329** |
| Largest server (MB) | 1,006, 717, 667 | 1,109, 1,103, 1,181 | 570, 519, 544 |

In the last, [the hosts fill the returning servers](return.md), where repair did before. The emitters' CPU has risen with each commit, and we have not found out which change costs what.

Two later commits ran in turn, three times each, on one quiet machine. None had a violation.

| | 258f806 | 8a0afd8 |
|---|---|---|
| The servers' CPU, s for a million entries | 32.7, 29.3, 28.7 | **26.3, 26.3, 23.7** |
| p99 to saved (ms) | 211, 139, 135 | 100, 101, 100 |
| p99 while three servers catch up (ms) | 360, 209, 199 | 107, 105, 107 |
| Their catching up (s) | 10.3, 6.1, 7.4 | 6.4, 6.4, 6.4 |
| p99 of flushed entries (ms) | 154, 84, 85 | 26, 29, 28 |
| The emitters' CPU (s) | 315, 309, 303 | 330, 329, 299 |

The rest of this page is older than relays.

## On real machines

Ten virtual servers with 8 cores each, in sites of 4, 3 and 3 that are 30 ms apart. **They saved 2 million entries a second
from 40,000 hosts at a p99 of 213 ms, with three of them lying for 15 s.** All 140 million entries then came back, proven, past
three liars. **The 250 ms were missed** through a doubling, in one of two cuts of a site, and when the same hosts had a thousand
emitters instead of sixteen. The test on 1,000 machines was run on 500.

The rest of this page measures 14deeb9 unless it says otherwise. Repair, the budgets, the emitter's sending and the rebuild's gathering
have been rewritten since, and the runs of the fleet have not been repeated. Each row is one run, after which every host was rebuilt while servers 1, 4 and 7 lied, with no violation. The servers'
traffic went through software tunnels, and each lost up to 2.2 of its cores to other tenants, differently in each run. A host sends
50 entries a second on average, with a Zipf skew of 0.7 and random entries of about 300 bytes. It has its own keys, batches and
receipts. The hosts of one emitter share its connections, its checks of the servers' signatures and its spool.
[lab.md](../docs/lab.md#on-many-machines) has the commands, and [the journal](real-machines.md) the runs that led here.

### The full fleet: 40,000 hosts in sixteen emitters, 2M entries a second

*Liars* acknowledge and drop for 15 s. The *doubling* lasts 10 s, and so does the *cut* of a site of three. Nothing was refused.

| Faults | p50, p99 (ms) | p99 in the fault | p99 as they return | Rebuilt | Largest server |
|---|---|---|---|---|---|
| liars; 70 s | 120, 213 | 199 | **315** | 139,988,960 | 3.8 GB |
| doubling, then cut; 55 s | 144, **444** | **268**, then **573** | **1,384** | 129,996,007 | 4.7 GB |
| the same again | 132, **295** | **334**, then 229 | **432** | 129,984,763 | 3.8 GB |

With three servers away every other is in every quorum, so the p99 is that of the worst machine. In the second row one lost 1.5
cores. On machines that lost almost none, the slightly earlier dd723f1 had 233 ms in the worst second of the doubling and 210 in
that of the cut; only its receipts were checked. The first row's rebuild ran at 2.8 million entries a second, on sixteen machines.

### Cost against size

No faults, for 15 s; the 2M point of the plot is the run with liars above. Cores and writes are means of the ten server processes.

![p99 and server CPU against load](../docs/images/real-machines.svg)

| Hosts | Emitters | Entries/s | p50, p99 (ms) | Cores | Written (MB/s) | Largest server (GB) |
|---|---|---|---|---|---|---|
| 10,000 | 16 | 0.5M | 87, 127 | 1.1 | 113 | 0.5 |
| 20,000 | 16 | 1M | 94, 143 | 1.6 | 215 | 0.8 |
| 40,000 | 16 | 3M | 125, **344** | 2.8 | 547 | 2.5 |
| 40,000 | 16 | 5M | 827, **15,008**; 0.5% refused | 3.3 | 672 | 3.4 |
| 40,000 | 1,000 | 2M | 146, **379** | 2.8 | 386 | 2.1 |
| 1,000 | 1,000 | 50,000 | 89, 129 | 0.6 | 11 | 0.2 |
| 4,000 | 4,000 | 200,000 | 109, 170 | 1.4 | 42 | 0.6 |
| 8,000 | 8,000 | 400,000 | 140, **268** | 1.9 | 79 | 1.0 |
| 16,000 | 16,000 | 800,000 | **4,260, 12,976** | 2.3 | 111 | 2.1 |

At 3M only the first second was over 250 ms. (An earlier run at 3M had 220 ms, and is void: our script wiped the servers during its rebuild.) Past the knee entries wait and are then refused, and all that was saved comes back.
These runs had sixteen 8-core load machines. In the last five rows they ran many emitters each, and in the three bold ones the
load itself was up to 0.3, 0.2 and 1.5 s late, which counts as time to saved.

### 990 emitter processes, on 490 one-core machines

| Hosts | Entries/s | For | p50, p99 (ms) | Refused | Rebuilt |
|---|---|---|---|---|---|
| 990 | 49,500 | 15 s | 91, 132 | 0 | all |
| 39,600 | 1.2M | 15 s | 186, **1,319** | 0 | all |
| 39,600 | 1.98M | 25 s | 188, **6,586** | 0 | all |

The only rate that held 250 ms here was the first; none between it and 1.2M was tried.

### What gives out

Messages, as far as we can tell. One thread carries each server's traffic through its tunnel, and with a thousand emitters or more it was
64 to 100% busy at 25,000 to 40,000 messages a second (by arithmetic; some of these runs were of earlier commits), while the server had cores to spare. Fewer, fuller messages
[helped in one run](real-machines.md#990-emitters-on-500-machines), and are not in this version.

**Rewriting kept up at 2M a second:** in 70 s the largest backlog of an honest server was 0.9 GB, three or four logs. In 15 s at 3M it
reached 1.3 GB, and at 5M 3.1 GB, so we do not claim more. These disks hold about two minutes of 2M, so no run shows longer.

### What the full size would need (an extrapolation)

For each server: 12 to 16 cores of its own (4 for the load with the kernel's part, as many for a doubling, 4 for repair), and 16 GiB.
Local NVMe that sustains 1 GB/s of writes beside 0.7 GB/s of reads, and a 10 Gbit/s link, or 25 to repair quickly. At 93 bytes an entry,
90 days are 1.45 PB. That is for hosts that share emitters. With 40,000 connections of their own, the 8,000 above extrapolate to 10 cores
for the load alone.

## Under siege

Commit 64182c1. Seven honest servers had 8 cores each, `--memory-limit 1GiB` and otherwise the defaults, with an allowance of 1 MiB a second.
The other three were the attacker's, so every honest one was needed. From four machines of 6 cores he used their keys, those of 100
hosts, and 15,000 connections, which he made again as they were lost. "All kinds" are those of `workloads/siege.json`, allowed 200 MB/s, of which he got
about 120 through. "Focused" sends four fifths of the connections to one server. The 200 honest hosts sent 10,000 entries a second,
each with an emitter of its own, from another machine. All machines were virtual, about 2 ms apart, and joined by software tunnels.

The attack ran from second 14.5 to the end at 80. A rebuild of all 200 hosts began at 40, one server was killed and started at 62, and
nine new hosts came during the attack. These are all the runs of that commit. **In each, all 801,889 entries were saved, rebuilt
from the seven and compared, with no violation.**

| Attack | p99 before and during, ms | Worst second, ms | Slowest new host saved, s | Restarted server ready, s | Rebuild, s | Largest server, MiB | Its sockets, MiB |
|---|---|---|---|---|---|---|---|
| Wanted | within 1.5 times | | 2 | | | 1,024 | |
| All kinds, focused | 100, 105 | 198 | 0.14 | 5.3 | 2.7 | 851 | 64 |
| The same | 99, 102 | 116 | 0.14 | 5.2 | 2.6 | 853 | 69 |
| The same | 98, 104 | 331 | 0.15 | 5.3 | 2.8 | 849 | 60 |
| All kinds, spread | 98, 99 | 119 | 0.14 | 5.3 | 2.3 | 852 | 139 |
| `flood`, `hoard` and `welcomes`, focused, 590 MB/s | 99, 99 | 144 | 0.14 | 2.5 | 2.3 | 846 | 3 |
| `tiny-batches` and `welcomes`, focused, 320 MB/s | 101, **154** | 266 | 0.15 | 5.4 | 2.9 | 816 | **332** |

"Before" is seconds 1 to 13. "During" and the worst second are of 14 to 60, which includes the attack's start. The restart is left out, since six
servers can save nothing: entries then had a p99 of 0.4 to 0.5 s for two seconds, and 99 to 120 ms afterwards. A new host's whole `emit` took up
to 1.2 s, since its clean stop waits a second for the three silent servers. An `emit` held at most 32 MB, and a rebuild 236 MB.

**Two things were missed, both against tiny batches.** The p99 rose 1.52 times, because of the attack's first three seconds, in which
handshakes fill all the cores. And the kernel's socket buffers are not part of `--memory-limit`: with them that server had about 1,150 MiB.
Leave room for them in a control group's limit. Not tried here were a smaller server, and an attacker at the honest hosts' own
address. [The journal](siege.md) has the runs that led here.

## What the repairs cost

`swlab run` of the workload `peak` on a quiet machine with 32 cores, three runs of each commit in turn. No run had a violation.
Between the two lie the new catching up, the budgets, and the rewriting of the emitter's sending and of the rebuild's gathering.

| | d5a6eaf | b6dd01d |
|---|---|---|
| p99 to saved (ms) | 97.3, 97.3, 109.1 | 97.8, 98.8, 99.8 |
| p99 of flushed entries (ms) | 21, 21, 55 | 25, 27, 32 |
| Catching up after 15 s away (s) | 8.1, 8.2, 8.8 | 7.4, 7.5, 7.9 |
| p99 meanwhile (ms) | 102, 102, 179 | 104, 110, 116 |
| CPU of the ten servers (s) | 134, 138, 151 | **165, 176, 177** |
| CPU of the emitters (s) | 198, 204, 209 | **213, 222, 223** |
| Largest server (MB) | 1,189 to 1,421 | 561 to 760 |
| Rebuilt past three liars, a second | 0.92M, 1.12M, 1.30M | 1.37M, 1.45M, 1.55M |

The servers take about a quarter more processor time. The peers' lists and the budgets are the likely causes; this commit was not profiled.

## Against the baseline

Commit 14deeb9 against the tag [`baseline`](baseline.md), the first version that did the whole job. On peak it
needs a third of the server CPU, and its p99 fell from 360 to 99 ms. **It still misses one limit there: server CPU, at 20.5 s
for a million entries against 16.**

The two ran alternately, three times each, with default settings, on an otherwise idle 32-core virtual machine (AMD EPYC).
Figures are medians, with the range. Limits and aims are marked for 14deeb9, and *met* means in all three runs. Nothing was
refused, every entry came back past three liars, and 14deeb9 had no violation. The baseline's first steady run had one, since
its lab failed to start a liar, so that column shows the other two. The journal has every run.

Ten servers, the load and the rebuild shared the machine's cores, its disk and loopback. Each host had its own keys, batches
and receipts, but every 500 shared one emitter: its ten connections, its spool and its cache of checked signatures.

### Steady: 1,000 hosts, 50,000 entries a second

| | `baseline` | 14deeb9 | Limit | Aim |
|---|---|---|---|---|
| p50 to saved, ms | 56, 56 | 57 |  |  |
| p99 to saved, ms | 92.2, 91.6 | 95.7 (95.2-96.3) | 250: met | 100: met |
| p99 of quiet hosts, ms | 97.3, 93.7 | 96.8 (96.8-97.8) | 250: met | 100: met |
| p99 with a flush, ms | 26.4, 15.0 | 11.7 (10.0-13.0) | 50: met | 20: met |
| Stored bytes a byte | 3.58, 3.58 | 3.64 | 4.0: met | 3.0: **missed** |
| Server CPU, s a million | 76.7, 74.3 | 23.1 (22.2-24.5) |  |  |
| Emitter CPU, s a million | 55.6, 54.3 | 31.0 (30.0-32.8) |  |  |
| Largest server, MB | 1,270, 1,556 | 906 (874-962) |  |  |
| All hosts rebuilt, thousands a second | 627, 600 | 931 (915-971) |  |  |

### Peak: 2,000 hosts, 100,000 a second, doubled for 10 s, and three servers killed for 15 s

| | `baseline` | 14deeb9 | Limit | Aim |
|---|---|---|---|---|
| p50 to saved, ms | 61 (61-67) | 58 (57-58) |  |  |
| p99 to saved, ms | 360.4 (346.1-417.8) | 98.8 (97.8-99.8) | 250: met | 100: met |
| p99 of quiet hosts, ms | 364.5 (358.4-426.0) | 101.4 (100.4-102.4) | 250: met | 100: **missed** |
| p99 while three are dead, ms | 101.9 (99.8-103.9) | 97.8 (96.8-98.3) | 250: met | 100: met |
| p99 while they catch up, ms | 536.6 (452.6-565.2) | 113.7 (108.0-116.2) | 250: met | 100: **missed** |
| Catching up, s | 14.5 (13.5-18.6) | 8.4 (8.2-8.4) |  |  |
| p99 with a flush, ms | 309.2 (309.2-370.7) | 30.0 (24.6-30.7) | 50: met | 20: **missed** |
| Stored bytes a byte | 3.49 (3.48-3.58) | 3.55 | 4.0: met | 3.0: **missed** |
| Server CPU, s a million | 63.1 (62.6-64.8) | 20.5 (19.5-20.8) | 16: **missed** | 6: **missed** |
| Emitter CPU, s a million | 50.0 (49.2-52.3) | 29.7 (28.4-30.1) |  |  |
| Largest server, MB | 1,476 (1,429-1,635) | 1,391 (1,280-1,398) |  |  |
| All hosts rebuilt, thousands a second | 743 (697-747) | 954 (916-1,183) |  |  |

Server CPU is that of all ten. Emitter CPU includes making and recording the load, and the rebuild includes making each entry
again to compare it. The lab has changed how it takes stored bytes and the largest server, so those rows do not compare exactly.

A longer linger buys CPU and disk with time. One run of peak with `--linger 170ms`, on a second such machine, took 16.7 s of
server CPU a million, still over the limit, and stored 3.19 bytes a byte. Its p99 was 183 ms, and 19 ms with a flush.

### The commands

The workloads were those of `workloads/`, with other seeds, sizes, liars and fault times:

    common='.rebuild.hostile = [0,5,9] | .payload.sizes =
      [{bytes:110,weight:30}, {bytes:240,weight:40}, {bytes:450,weight:27}, {bytes:1650,weight:3}]'
    jq "$common | .seed = 2" workloads/steady.json > /tmp/steady.json
    jq "$common | .seed = 3 | .duration_s = 65 | .bursts[0].at_s = 20 |
      .faults[0] += {at_s:22, servers:[7,8,9]}" workloads/peak.json > /tmp/peak.json

    git worktree add ../before baseline && make -C ../before build
    git worktree add ../after 14deeb9 && make -C ../after build
    for round in 1 2 3; do for tree in ../before ../after; do for load in steady peak; do
      $tree/bin/swlab run /tmp/$load.json | tail -n 1
    done; done; done

## Shapes that hurt

14deeb9, one `swlab run` of each file in `workloads/`, with no violation and nothing refused. The limits above were set for
steady and peak; figures beyond those for time and for stored bytes are bold here too.

| | p50, p99 (ms) | p99 with a flush | Stored bytes a byte | Server CPU, s a million |
|---|---|---|---|---|
| `one-tick`: 1,000 hosts, all on the same second | 121, 150 | **55** | 2.86 | 12 |
| `one-loud-host`: one host has half of 50,000 a second | 31, 92 | 16 | 2.92 | 22 |
| `slow-at-peak`: three slow servers through a doubling | 59, 105 | 44 | 3.52 | 36 |
| `reconnect`: all ten servers killed for 1 s, later all hosts | 61, **1,196** | **1,196** | 3.69 | 39 |
| `idle-hosts`: 20,000 hosts, each with an entry every 10 s | 84, 97 | 19 | **37.5** | 1,226 |

The p99 of `reconnect` is its outage. An idle host pays for a whole batch with each entry, and for an epoch with every six.

## Catching up

One machine, 500 hosts, 25,000 entries a second for 16 minutes, with one server paused for ten of them. Then every host is
rebuilt with three servers lying and three down, so that nothing comes back without the paused server's shares.

At 14deeb9, in one run, it caught up in **18 s**, against a target of 300. The p99 was 91 ms before and 95 meanwhile: 1.05 times,
against 1.25. Nothing was refused, and all 23,997,623 entries came back. With so few servers to testify the verdicts were
`incomplete`, and that rebuild ran at 147,000 entries a second. At full size on 8 cores, half the stall is
[out of reach](pacing.md#what-it-costs).

At e8783fd, with a pause of 45 s and three other servers killed as it ended, the returning server was in every quorum at
once: no entry of the next ten seconds took more than 120 ms, and it had caught up after 6.4 s.

## Rebuilding, and one emitter

14deeb9 and the real `shardwitness` program, on a 32-core machine that also ran the ten servers. Three of them lied (`mixed`)
in every rebuild, and no byte was wrong. *One day* is the median and range of three runs with 4.32 million entries of one host.
*Ninety days* is a single run with 20 million. [The journal](baseline.md#the-other-runs-of-14deeb9) has each run and its commands.

| Rebuilding one host | One day | Ninety days | Limit | Aim |
|---|---|---|---|---|
| On one core, thousands a CPU second | 361 (354-373) | | 360: **missed in 1 of 3** | 700: **missed** |
| On all cores, thousands a CPU second | 201 (178-223) | 157 | 360: **missed** | 700: **missed** |
| On all cores, cold, millions a second | 1.62 (0.89-2.20) | 1.82 | 0.65: met | |
| On all cores, warm, millions a second | 1.28 (1.19-1.60) | 2.18 | 3: **missed** | 6.5: **missed** |
| The first hour, cold, ms | 306 (297-369) | 317 | 1,000: met | |
| The last hour, cold, ms | 363 (269-418) | 265 | 1,000: met | |
| The rebuilder's memory, MiB | 669 (650-684) | 597 | 1,024: met | |
| Starting all ten servers, cold, s | 0.8 (0.5-1.2) | 1.8 | 5: met | |

The warm pass follows the writing closely, and the servers then use nearly three times the rebuilder's CPU for one day. Later
passes over the same day ran at 1.8 to 2.7 million a second, which [still misses](rebuild-all-cores.md).

| One `shardwitness emit`, lines of 300 bytes | Three runs | Limit | Aim |
|---|---|---|---|
| At 50 entries a second, % of a core | 2.5 (2.2-2.7) | 1: **[missed](emitter-cost.md#one-emitter-at-50-entriess)** | |
| Its memory, MB | 32 (32-33) | 40: met | |
| As fast as it goes, thousands saved a second | 519 (461-524) | 300: met | 1,000: **missed** |

[Another entry](beside-the-peers.md) compares with NATS JetStream, journald and syslog-ng.

## Missed figures

Few of these were measured on the present code, and later fixes have [cost speed](cost-of-the-fixes.md). Each entry ends with its commits. *Not recorded, by X* means that nobody noted the commit, and that the figure was written down in commit X.
Some of the commits are [not in the history](earlier-figures.md).

- **The p99 to saved of 40,000 emitters at 2M entries/s should be at most 160 ms, and 250 with three servers out or one relay lost.** At bee687f it was [387 to 573 ms](full-link.md#the-whole-fleet-again) without faults.
  The latest cluster's links [did not carry that rate](small-machines.md), and the p99 was 69 s, with entries refused. At 1M a second it was 154 ms after the first two seconds (389 with them), 156 with a relay
  lost or hostile, 414 with three servers out, and 475 after their return. Flushed entries (70 ms) had 147 in the better run. Each is one run, where three are wanted. (bee687f; the latest cluster 08ccc2a.)
- **The doubling with three servers out should hold 250 ms.** The test machines' links do not carry it: [plain TCP](full-link.md#the-problem-and-how-we-knew) has a p99 of 209 to 521 ms at that rate.
  On slower links, a burst from 1M to 1.5M a second had [922 ms](small-machines.md#at-half-the-rate). The largest burst that holds has not been measured. Nor has one tick with 40,000 emitters. (The burst: 08ccc2a.)
- **Idle hosts should have a p99 of 160 ms.** 40,000 had [225](fifth-of-the-fleet.md#40000-emitters-at-low-rates), and about 155 once each had written an entry. The cause has been removed, and that has not been measured. (97163d0, with two changes to the linger.)
- **At 2M entries/s, a server that was away for 30 s should be level after 45.** At 1M a second, on a link that live shares filled to four fifths, it had [gained a fifteenth](small-machines.md#a-server-that-was-away-for-30-s) after 45 s.
  It refused several times as many resent shares as it stored, after they had crossed its link. One cause has been removed since, but slow commits still make it refuse them. At 2M, links of 350 MB/s [need 70 s](full-link.md#the-whole-fleet-again) at best. (08ccc2a; the 70 s are an estimate from bee687f.)
- **A server that was paused for ten minutes should be level after five.** With half of 40,000 hosts gone, it [still lacked a sixth](full-link.md#ten-minutes-away) after 400 s. (e13cdd4.)
- **Agreement should add one core to a server in the doubling.** It [adds about two](agreement.md#what-it-costs), so eight cores no longer carry that load reliably, least of all while three peers send false echoes. (2132ce30.)
- **Starved servers agree slowly on one host's long backlog.** Once they are seconds out of step, they go by questions in place of echoes, and [put offers off](starved-agreement.md), which the host then repeats. (a5a9ea01.)
- **The servers' CPU on `workloads/peak.json` should be at most 12 s for a million entries.** It was [24 to 26](earlier-figures.md#peak-on-one-machine), and was 24 at a815284. No one part has over a fifth of it, and
  [we see no way to twelve](server-cost.md#the-steady-path-twelve-seconds-are-out-of-reach) without a longer linger. The emitters' CPU there rose from 229 s to 329. (24 to 26: 8a0afd8; 229: a815284; 329: cbcd7e9.)
- **Catching up takes a signature check for each batch,** about 60 µs of processor time. At 400,000 batches a second that is an estimated 24 cores only to keep pace with the fleet, and 720
  core-seconds after 30 s away. A refill takes 17 core-hours for each billion batches, so at that load a disk with 90 days on it cannot be refilled in any useful time. Start from a copy of the old disk if there is one.
  It is the price of [keeping signatures from a thief](bugs/copied-host-strips-signatures.md), and has not been measured at that size. (Not recorded, by a51f0e0.)
- **`catch_up_s` of `workloads/many-hosts.json` should be at most 10.** It was 13.9 at a0b513d, 15.4 at e8c6f28 and 17.7 at ddd13b4, in one run each on 32 cores, and [18.4 to 18.7](sweep.md#tuning-it) in three earlier ones.
  It was 17.7 again at e6e4332, on a quiet machine. Runs on a crowded one [gave 19.0](return.md#figures), against 18.6 before. Repair of 30,000 quiet hosts is what takes the time.
  The load there is seconds behind from its start, since thousands of first epochs end at once, and hosts that are behind resend nothing. On a quiet machine the p99 was 2.1 s before the fault, at e8c6f28. (Those without a commit: not recorded, by d62db7b.)
- **A server that returns to 40,000 hosts should take their live shares within two seconds.** At 308,000 shares a second on eight cores it took [7.5 s](return.md#figures), and was left with four holes for each host. (Not recorded, by d62db7b.)
- **Repair should reach 1M entries/s on an idle server.** With [many small holes](scattered-holes.md#figures) it reached 0.1M to 0.6M on an overloaded machine, and with one long hole 0.76M, of which a quarter of the time was
  the wait for hosts. Neither has been measured on a quiet one. Nor have the 400,000 under full load. While commits are slow, 40,000 quiet hosts are repaired at only a few thousand entries a second. (Small holes: not recorded, by c8c2798; the long one: by d62db7b.)
- **The p99 should rise by at most a quarter while a server catches up.** When hosts resend, it [rose by a twentieth](return.md#figures) in one run on a quiet machine. On `peak.json` it rose by 5 to 8% in the last three runs, and by up to 43% in earlier ones. When repair did the work, it rose from 94 to 258 ms with 1,000 hosts.
  That is still the way for an empty disk, for hosts that are gone, and below about 250,000 entries. (5 to 8%: 8a0afd8; 43%: cbcd7e9; the others: not recorded, by d62db7b.)
- **The time to go in `status` should be true within a fifth.** It assumes that the pace stays as it is. In `many-hosts.json` it was within a fifth in 10 of 12 looks,
  and up to 2.3 times too long in the first seconds. It knows nothing while streams are left to hosts that have not begun to resend, and has not been measured while they do. (Not recorded, by 15a3bb6.)
- **A stolen host can put off a server's repair,** by seeming busy while that server is far behind: by 7 s for hosts that are gone, and by up to 67 s for hosts that are writing and have nothing to resend.
- **With 40,000 hosts a server can take 30 s to notice what it lacks, and the lab allows it ten.** One run of `many-hosts.json` on a crowded machine [had a `false-ready`](return.md#a-violation) for that.
  The batches were of the load's last seconds, and nothing was lost. The likely cause has been removed, but an emitter that is closing still gives up on a server that is over a second late. (Not recorded, by d62db7b.)
- **One `emit` at 50 entries/s should take 1% of a core.** It takes [1.5 to 2% by relays](emitter-cost.md#why-one-emit-still-misses-1) on a busy machine, of which the seven signature checks are 0.4. (Not recorded, by 0bad518.)
- **`rebuild --all` should give 1.5M entries a second on eight cores.** On a busy machine it [gave](rebuild-at-a-distance.md#the-fleet) 0.97M to 1.85M as raw bytes, 0.96M to 1.58M as JSON of text, and 0.79M
  as JSON of random bytes, for which eight cores are too few. With 30 ms on the link, no run of 2,000 hosts passed 1.13M. On real machines an earlier commit [gave](full-link.md#the-rebuild-on-real-machines) 0.68M and 0.39M. (Not recorded, by d62db7b; on real machines 3c01585.)
- **`rebuild --all` should ask each server one question for every 50 hosts.** It does with hosts of a few entries. With the fleet's 3,500 each it is
  [one for ten](rebuild-at-a-distance.md#questions), since the shares of more do not fit into the memory at once, and the largest epochs are asked for alone. (Not recorded, by d62db7b.)
- **Liars should add at most 90 s to a round with three more servers down, and the aim is 20.** With 40,000 hosts they [added](one-allowance.md#with-real-processes) 55 to 82 s on a
  busy machine, and 102 s in one run before the last change. (Not recorded, by b529352.)
- **One host should be rebuilt at 4M entries a second on 32 cores, and at 360,000 for each second of CPU.** On a busy machine one day of it [gave](rebuild-at-a-distance.md#one-host-too-little-was-in-flight) 2.8M and 290,000,
  and 1.1M with 30 ms on the link. Ninety days of small epochs gave 1.4M and 185,000. (Not recorded, by d62db7b.)
- **Any hour of 90 days should take at most 230 ms, cold.** It [took](rebuild-at-a-distance.md#one-host-the-processor) 240 to 610 ms on a busy machine, and has not been measured on a quiet one. With 30 ms on the link, a warm hour took 0.9 to 1.1 s. (Not recorded, by d62db7b.)
- **An audit of the fleet's 90 days should take at most 700 core-hours.** [Extrapolations](rebuild-at-a-distance.md#the-other-checks) give 420 from a long, warm run, but 760 from short runs with full-sized epochs, and 1,390 from one cold run on an overloaded machine. (Not recorded, by d62db7b.)
- **The p99 to saved should rise by at most a quarter during a rebuild.** That [held](rebuild-at-a-distance.md#the-other-checks) at 50,000 entries a second, except in one run's first second (1.6 times). A rebuild that shared the servers' cores and disk tripled it.
  It has not been measured at full load. (Not recorded, by d62db7b.)
- **`expire ask` should take under a minute for 40,000 hosts, and that is only extrapolated for a real week.** That was measured without its second asking, for the sighting, which walks a whole retention and should take at least as long again. It took 23 s with three epochs of each. From a week of 512 hosts whose files were in memory, it
  [comes to about 50 s](cuts.md#a-whole-week). It will take longer if live writes leave no processor to spare, on slow disks, and if liars answer slowly or make it propose again.
  A host whose clock is far ahead has all its indexes read. (Not recorded, by d62db7b.)
- **With one hostile relay, the worst wait should be at most 600 ms.** It was 311 with 40,000 emitters, and under 280 in six smaller runs with one fault each. But it was [2.8 s](routes.md#after-a-time-against-always) when a relay
  began to drop batches two seconds after another had stopped delaying them, and up to 1.6 s on an overloaded machine. (311: 08ccc2a; the six runs: 6f6594c; 2.8 s: 3c01585; 1.6 s: not recorded.)
- **Saving should take half the CPU of NATS JetStream.** With a connection for each host, servers and relays together take [as much as it does](beside-the-peers.md#saving).
  With 1,000 whole emitters on the servers' own machine and disk, our p99 is 428 ms by relays against its 108, since [the spools' syncs fill that disk](spools-on-one-disk.md).
  With the spools in memory it is 108. That comparison has not been made with a real disk for each host. (CPU: 3c01585; p99: cbcd7e9.)
- **After all servers restart under 40,000 emitters, saves wait for up to 21 s,** and for 5.6 s after all relays do. Nothing is lost. That was [measured](small-machines.md#everything-restarts) at 1M entries a second. (08ccc2a.)
- **On links that are nearly full, a hiccup feeds itself for some seconds,** probably by [hedges](small-machines.md#at-half-the-rate). On links that were too small, the loudest hosts saved next to nothing and refused entries.
  They now get a quarter of such a link, which has not been tried on a fleet. (08ccc2a.)
- **A server that returns behind a narrow link can fall further behind for as long as the load lasts.** With three relays, and live shares at three quarters of its link, it went [from 2.6M entries behind to 4.6M](small-machines.md#the-two-changes-on-17-machines)
  in 75 s, once repair had begun. Saves were not slowed, but the margin stays smaller meanwhile. (08ccc2a and ada0d15.)
- **A rebuild does not give way to a full link,** only to a server's disk and processors. One that fills a server's way out would delay its receipts. That has not been measured.

## With agreement, before e34ad817

These stood in [the page on performance](../docs/performance.md), which has their workloads and commands.

| Workload | | Measured |
|---|---|---|
| The peak (0b0b06d0) | p99, ms | 159, 182, **255** |
| | while the three catch up | 240, **252, 336** |
| | stored bytes for each byte | **3.76, 3.75, 3.72** |
| | the servers' processor seconds | 471, 475, 447 |
| | million entries rebuilt a second | 2.5, 2.4, 2.6 |
| The scale model, through a doubling (7b6c912c) | p99, ms | 248, **251, 255** |
| | while the three are out | **257, 266, 276** |
| No doubling, on links of 340 MB/s (7b6c912c) | p99, ms | **239, 261, 264** |
| | while the three are out | **166, 168, 172** |
| 2,000 whole emitters, the first 34 s (c84520a8) | p99, ms | 98, 100, 134 |
| One server under 417,000 batches a second, one run (962824bd) | p99 to a receipt, ms | **503** |
| | processor µs for a batch | **12.7** |

The 503 ms are unexplained. That run had `-ahead 8s`, and those at e34ad817 had `-ahead 12s`. We first took its 127,000 refusals for batches, but they are questions that the server puts off.

## With agreement, before 96ebc557

These too stood in the page on performance. The first table is of `workloads/peak.json`, on which the three commits took turns.

| | Target | Roofline | e34ad817 | e74b3cf8 | 5d410dd |
|---|---|---|---|---|---|
| p99, ms | 250 | 70 | 122, 210, 131 | **305**, 101, 101 | **762**, 215, **311** |
| while the three catch up | 250 | 70 | 151, 249.9, 140 | **385**, 109, 106 | **938, 387, 473** |
| Seconds to catch up | | | 21, 22, 15 | 16, 12, 12 | 24, 14, 14 |
| Stored bytes for each byte | 3.25 | [3.71](../journal/stored-bytes.md) in today's format | **3.74, 3.71, 3.74** | **3.55, 3.59, 3.59** | **3.48, 3.47, 3.47** |
| The servers' processor seconds | | | 593, 503, 528 | 337, 296, 297 | 583, 514, 489 |
| A server's peak memory, GB | | | 2.1, 1.9, 2.1 | 0.7, 0.6, 0.6 | 1.8, 1.7, 1.7 |
| Million entries rebuilt a second | 1.8 | | 2.5, 2.5, 2.4 | **0.8, 0.7, 1.0** | **0.8, 0.8, 0.8** |

Other tenants disturbed the first run of each, above all the two older ones. In the other runs **saving has a worse p99 than at e74b3cf8,** whose servers did not yet agree with each other, and takes 1.7 to 1.8 times its processor time.

| Single runs at 962824bd | ShardWitness | Peer |
|---|---|---|
| The most entries a second within 250 ms, with all servers and relays on eight cores | **90,000** held, 120,000 not | NATS 103,000 |
| At 50,000 a second, on all cores: p99, ms | **90** | NATS 91 |
| The servers' and relays' processor µs an entry | **178** | NATS 93 |
| Stored bytes for each byte | **4.08** | NATS 5.16 |

| One server under 417,000 batches a second | Target | Roofline | Measured |
|---|---|---|---|
| Its processor time for a batch on eight cores, µs | 5.5 | 2.5 | **8.7, 8.4, 8.1** (e3cb0103) |
| Its memory, GiB | 3 | | **13** (the same runs) |
