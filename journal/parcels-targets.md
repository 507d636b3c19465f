# What a server costs with parcels, against its targets

**Part.** Saving.

**Subject.** One server under the whole fleet, at 42feac1f and after the work on parcels, the ledger, the store and the intake.

**Status.** Record.

## The result

**A share is 1.4 times cheaper, and misses its target.** Opening and the direct host meet theirs. Four cores do so with the heap's floor. Twice the fleet did so in one run of three, without it.

**These runs had no floor under the heap, and that floor has since come back,** after the whole fleet was measured without it. Its removal is [a patch](no-heap-floor.patch).
So a server takes about 13 GiB again, and misses that target too.

| | 42feac1f | f95b4478 | Target | |
|---|---|---|---|---|
| µs a share, on eight cores | 13.05, 11.81, 12.87 | **9.07, 8.60, 8.81** | 5.5 | Missed |
| Its p99, ms | 84, 63, 64 | 76, 70, 69 | | |
| A signature's check in those runs, µs | 75, 79, 84 | 83, 79, 86 | | |
| p99 on four cores, ms | 1,907, 1,306, 3,715 | **218, 72, 181** | 100 | One of three |
| µs a share there | 9.93, 9.48, 11.42 | 8.37, 6.90, 8.17 | | |
| p99 of twice the fleet on eight cores, ms | not run | **867, 73, 255** | 100 | One of three |
| µs a share there | | 8.50, 7.31, 8.57 | | |
| Memory, GiB | 13.1 | **2.6, 2.7, 2.6** | 3 | Only without the floor |
| 40,000 hosts are open, s | 5.6, 4.6, 5.8 | **4.2, 3.9, 4.6** | 5 | Met |
| All have resumed after a restart, from its start, s | 3.5, 2.5, 3.7 | 2.0, 1.9, 2.5 | | |
| µs a share, with a connection for each of 1,000 hosts | 89, 90, 99 | **88, 80, 99** | no dearer | Met |

### With the floor

These are three alternating runs of 12 s on another such machine, after one that warmed it up. Twice the fleet, the opening and the direct hosts were not measured again.

| | 42feac1f | e3cb0103 | Target |
|---|---|---|---|
| µs a share, on eight cores | 12.38, 11.78, 11.57 | **8.71, 8.38, 8.09** | 5.5: missed |
| Its p99, ms | 64, 63, 62 | 67, 66, 66 | |
| µs a share, on four cores | 11.01, 10.28, 10.82 | 7.34, 6.97, 7.56 | |
| Its p99, ms | 5,012, 3,966, 4,011 | **72, 72, 73** | 100: met |
| Refused there | about 127,000 in each | none | |
| Memory, GiB | 13.1 | 12.6 to 13.1 | 3: missed |

## Method

The two commits ran alternately on a virtual machine of 32 AMD EPYC cores without AVX-512, which ran nothing else. One short run warmed it up, and no other was left out.
The rig of 42feac1f was given [the relay's clock](cheap-gains.md). All runs have `-silent 3`.

    go test ./test/oneserver -run none -bench Fleet -benchtime 1x -silent 3 -linger 64ms -tick 6ms -ahead 2s -own-cores 16-31 -cores 0-7 -for 8s

Four cores is `-cores 0-3 -for 6s`, and twice the fleet is `-hosts 80000 -relays 80 -for 4s`. The direct hosts are `-hosts 1000 -relays 1000 -for 6s` on four cores.
They ran beside the opening, which is `-bench Server -linger 1s -backlog 1 -for 1s`.

## What these runs do not show

- They are short. No merge ran, and an overload would have gone on growing. Earlier and longer runs of 42feac1f on four cores had a p99 of 5 to 9 s.
- 42feac1f opened in 12 s on [another such machine](cheap-gains.md). We do not know why it was quicker here.
- The new server refused 9,563 requests in one run on eight cores, 23,400 in two on four, and 23,000 to 106,000 with twice the fleet. The reasons were not kept. In other runs nearly all were surveys, which a server with a backlog refuses.
- The direct hosts have relays' keys, and most of their cost is wake-ups and beats.
- About 0.3 µs of the gain is [the rig's](intake-cost.md#other-wrong-guesses).

## What stops the 5.5

No one part is large. These are µs a share, from four profiles on such a machine at 6ec4bde7, whose whole was 9.1 to 10.0:

| Naming, checking and the root | Entering the ledger | Reading and TLS | Checkpoints | Packets and the scheduler | All else: storing, votes, the store |
|---|---|---|---|---|---|
| 1.9 to 2.2 | 1.6 to 1.8 | 0.6 to 0.7 | 0.5 | 0.5 | about 4 |

The largest single items are SHA-256 itself at 0.8, waiting for memory at 0.7 or more, system calls at 0.65 and copying at 0.6.
On a busy Zen 5, with long beats and without sixteen lanes, the same load took 6.9 to 9.0 µs. So four cores hold the fleet only just, and eight hold twice the fleet only just. That is why their p99 depends on the machine's speed in that minute.
