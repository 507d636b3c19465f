# A lab that attacks, damages files, and does not believe "ready"

**Part.** Doubting.

**Subject.** Attacks and damaged files as faults, and a "ready" that is compared.

**Status.** Stands.

All figures are single runs on a 32-core machine that was busy with other work (load average 40 to 110). They show what
bites and what does not. They are not measurements of speed.

## The problem

Hundreds of schedules of the soak had passed, and then an afternoon of attacks by hand lost saved entries and stopped all writes.
The lab had missed all of it, for three reasons.

- Its faults took a server's disk whole. A server that lost `store/` but kept its note of progress was never tried.
- It believed "ready", and then asked only whether the entries came back. They do as long as four servers hold them, so six
  could have lost everything in silence.
- Its liars only answered questions. Nobody ever called.

## Comparing what a server holds

| Option | |
|---|---|
| Rebuild from that server and three others | A rebuild's answer does not say whose share was missing. Not built. |
| Ask the server for its shares | Cheap, and can be done at the very moment at which it says "ready". But a running server still serves a deleted file that it has open, and reading can itself be what makes it notice damage. |
| Restart the server, and then ask | It repairs itself meanwhile, which hides what was missing. Not built. |
| Kill it, and read its folder with the store's own code | Shows what a power cut would leave. Possible only at the end. |

The lab does the second after each fault, and the fourth at the end. The shares that a server gave are judged only after the load
has ended, since the record of saves is not complete before. A large workload is sampled, because reading a whole server
under load would bend the times that the run is there to measure; that was reasoned, not measured. The end takes all.

What a ready server owes needed care. One that has just started owes everything that was saved before. One that was cut off for
half a second cannot know it, so a running server gets the 10 s that it has for noticing damage. A run with faults therefore
takes up to 7 s longer.

**A wrong guess.** The first version skipped a server that owned up to an unrepaired epoch. A thief can keep that count above zero for
ever, which would have switched the check off in just the runs that need it. It now goes by the server's statement on each honest host.

## Clocks and full disks

A small tmpfs and a time namespace are the real thing, but the first needs root, and the second does not move the wall clock. Flags
in the product would put test code there. So `swlab troubled` opens the real server with a clock and a disk that follow a file. Its
disk is harsher than a real one in that freed room is gone at once, and kinder in that empty files can still be made.

## Does each one bite?

*Before* is the product without the budgets, the comparison of stretches and the signed header of the cluster file. Each attack ran
alone for 29 s against ten hosts, with three servers silent, ten stolen hosts and two cores. The p99 without it was 96 to 117 ms.
Servers had their default memory limit, which is 8 GiB now. *After* is 8f99c8d, the first version with all three, and a later
one for `thief.json` and `damaged-files.json`. `strangers` and `half-frames` got further fixes, and were not run alone again.

| Attack | Before | After |
|---|---|---|
| `idle`, 9,000 on one server | p99 10 s; no new host, rebuild or restart got through | 101 ms; all did |
| `slow`, 9,000 | the same | 99 ms |
| `strangers`, 9,000 | p99 4.8 s; no new host; a server at 5.0 GB | 164 ms; 0.5 GB |
| `hoard`, 9,000 | p99 639 ms | 104 ms |
| `half-frames`, 2,000 at 100 MB/s | p99 1.5 s; 5.1 GB | 639 ms; 4.5 GB |
| `cluster-files`, 16 at 40 MB/s | p99 762 ms; 5.4 GB | 104 ms; 0.2 GB |
| `welcomes`, 60 MB/s | an `emit` at 1,267 MB; a server at 2.3 GB; p99 618 ms | 52 MB; 0.2 GB; 104 ms |
| `questions`, 1,000 | a server at 3.2 GB; p99 unharmed | 1.3 GB |
| `bad-checkpoints`, 500 at 50 MB/s | p99 11 s; 376 s of server CPU | 100 ms; 41 s |
| `fragments`, 2 MB/s | a restarted server was not ready in 9 s, and the cluster not 65 s after the end | ready in 5.3 s |
| `epochs` | 234 s of server CPU; three servers took 12 s to catch up | not run alone |
| `flood`, 100 MB/s | all 2.8 GB were taken; p99 unharmed | not run alone |
| `duplicates`, 100 MB/s at a wiped server | it refilled in 2.6 s, against 1.1 s without | 1.3 s |
| `crowd.json` | a ready server served nothing, and a restarted one never left "starting" | no violation |
| `thief.json` | the host's next life did not come back | it did, and 2,404 of the thief's 2,750 offers were refused |
| `damaged-files.json` | 51 times `false-ready`, though every rebuild was intact | no violation |
| `clocks-and-disks.json` | 18 times `false-ready` | no violation |

Two more were run only afterwards, with a limit of 1 GiB. 15,000 keyless connections from the honest callers' own address took the
p99 from 98 to 163 ms. With a genuine cluster file of 3.6 MB, which every Hello asked for, it went to 130 ms.

`flood` and `duplicates` bite little at this size. A flood does its harm when the disks are full, which needs small ones.

Spread evenly over seven servers, 15,000 connections would be too few to fill any one's queue. So an attack has a `focus`: with three
servers silent, one more is enough.

## What it found in the new code

- A server that had lost its `owner` file would not start on a full disk (the soak, in 3 of 90 schedules).
- With `store/` deleted under it, a server went on saying "ready". The comparison with the peers was in place by then, but not the check of the files.
- Under the siege a server went 5% over its memory limit, and a rebuild 50% over its own.
- Thieves' holes sent servers back and forth between "ready" and "catching up", for more than a minute after the attack had ended.

## The siege

`swlab run workloads/siege.json`, as the fixes came in. The workload was the same each time. It was not run against the product
of before, which single kinds already stop.

| | c12461a | 2f91698 | e4dc468 | e6a29f9 | Wanted |
|---|---|---|---|---|---|
| p99 before and during, ms | | | 99, 1,147 | 99, 285 | within 1.5 times |
| A new host's whole `emit`, s | 1.1 to 1.7 | 1.1 to 1.5 | 1.1 to 1.2 | 1.1 to 1.5 | 2 |
| A restarted server is ready, s | not in 16 | 6.1 | 5.9 | 5.7 | |
| A rebuild of 200 hosts ends, s | 35 | 20 | 20 | 27 | |
| Server, MB | | | 1,130 | 877 | 1,074 |
| `emit`, MB | | | 34 | 34 | 64 |
| `rebuild`, MB | | | 1,598 | 283 | 1,074 |
| The attacker's CPU, s of 260 allowed | | | 161 | 167 | |
| Violations | | | 2, of memory | none | |

The first two runs were stopped after 175 s, when the servers had still not all said that they were behind in nothing. So they have no last line.

**The p99 misses its mark here.** Ten servers, the attacker and much else shared the processors, so this neither shows nor rules
out that it holds on a quiet machine. [siege.md](siege.md) has later runs on thirteen machines. Here it was worst in the attack's first half minute, and 110 to 160 ms in the seconds sampled after that.

The attacker tries for 15,000 connections, but a server with 1 GiB keeps hanging up on him. The most that each kind had open add up to
12,400. The seconds from a restart until "ready" are left out of the p99, although the server takes writes again well before that.

## Fuzzers that count what they allocate

A limit on the live heap would be nearer to the harm, but cannot be read without a collection for each input. So `fuzz.Run` counts all
bytes allocated during the call, and measures again, with the pools emptied, before it fails. The count includes the target's own
checks. That makes the limit loose, 32 bytes for each byte and 32 KiB, but no target has to mark where its decoder begins.

The fuzzer by itself found a length that was believed. It did not find the two decoders that are dear for *each element*: its inputs stay
short, and the fixed part of the limit hides them. Those were found by writing the smallest element out 100,000 times, and a decoder of JSON or
protobuf needs such a seed. See [early-bugs.md](early-bugs.md#three-decoders-allocated-out-of-all-proportion).
