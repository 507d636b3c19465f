# The baseline

**Part.** Saving.

**Subject.** The version that all others are measured against.

**Status.** Record.

The tag `baseline` is 5d410dd21d8fbf3868628780404bf96f514cb9e2. It marks the first commit that did the whole job, before
some of its tests had landed. It is a yardstick and not a release: bugs that [early-bugs.md](early-bugs.md) lists were fixed after it.

[docs/performance.md](earlier-figures.md#against-the-baseline) has the commands, the medians and the targets. Here is every run.

## 14deeb9 against the baseline

B is the baseline and F is 14deeb9. They ran in the order B1, F1, B2, F2, B3, F3, with no warm-up, each playing steady and then
peak, on a 32-core virtual machine (AMD EPYC) that ran nothing else. In that order its processors waited 29, 8, 40, 5, 7 and 33 s
for the host's. No run was repeated or left out. In each, every entry offered was saved and rebuilt, and every verdict was `intact`.

Steady, 3,499,799 entries:

| | B1 | B2 | B3 | F1 | F2 | F3 |
|---|---|---|---|---|---|---|
| Violations, and exit code | 1 | 0 | 0 | 0 | 0 | 0 |
| p50, ms | 56.6 | 56.3 | 56.1 | 57.1 | 57.3 | 57.3 |
| p99, ms | 92.7 | 92.2 | 91.6 | 95.2 | 96.3 | 95.7 |
| p99.9, ms | 116.7 | 113.2 | 111.6 | 98.8 | 155.6 | 99.3 |
| Slowest, ms | 151.6 | 132.1 | 136.2 | 113.7 | 244.7 | 107.5 |
| p99 of quiet hosts, ms | 99.3 | 97.3 | 93.7 | 96.8 | 97.8 | 96.8 |
| p99 with a flush, ms | 27.3 | 26.4 | 15.0 | 10.0 | 13.0 | 11.7 |
| Stored bytes a byte | 3.583 | 3.583 | 3.582 | 3.643 | 3.642 | 3.644 |
| Written bytes a byte | 8.27 | 8.27 | 8.27 | 8.26 | 8.26 | 8.27 |
| Server CPU, s | 281 | 268 | 260 | 81 | 78 | 86 |
| Emitter CPU, s | 199 | 195 | 190 | 109 | 105 | 115 |
| Largest server, MB | 1,024 | 1,270 | 1,556 | 874 | 962 | 906 |
| Rebuilt a second | 847,903 | 627,369 | 600,179 | 915,364 | 931,315 | 970,773 |
| Rebuild CPU, s | 36.4 | 37.2 | 37.8 | 31.6 | 29.9 | 31.0 |

Peak, 7,497,241 entries:

| | B1 | B2 | B3 | F1 | F2 | F3 |
|---|---|---|---|---|---|---|
| Violations, and exit code | 0 | 0 | 0 | 0 | 0 | 0 |
| p50, ms | 67.1 | 60.7 | 60.9 | 57.1 | 57.6 | 57.9 |
| p99, ms | 417.8 | 360.4 | 346.1 | 97.8 | 98.8 | 99.8 |
| p99.9, ms | 598.0 | 614.4 | 477.2 | 110.1 | 115.2 | 118.3 |
| Slowest, ms | 786.4 | 880.6 | 655.4 | 135.2 | 150.5 | 173.1 |
| p99 of quiet hosts, ms | 426.0 | 364.5 | 358.4 | 100.4 | 101.4 | 102.4 |
| p99 with a flush, ms | 370.7 | 309.2 | 309.2 | 24.6 | 30.0 | 30.7 |
| p99 before the kill, ms | 100.4 | 112.1 | 102.4 | 97.3 | 97.3 | 97.8 |
| p99 during it, ms | 101.9 | 103.9 | 99.8 | 96.8 | 97.8 | 98.3 |
| Catching up, s | 18.6 | 14.5 | 13.5 | 8.4 | 8.2 | 8.4 |
| p99 meanwhile, ms | 536.6 | 565.2 | 452.6 | 108.0 | 113.7 | 116.2 |
| Stored bytes a byte | 3.488 | 3.584 | 3.485 | 3.552 | 3.553 | 3.553 |
| Written bytes a byte | 7.76 | 7.80 | 7.77 | 7.90 | 7.90 | 7.90 |
| Server CPU, s | 486 | 473 | 469 | 146 | 154 | 156 |
| Emitter CPU, s | 374 | 392 | 369 | 213 | 223 | 226 |
| Largest server, MB | 1,476 | 1,635 | 1,429 | 1,398 | 1,280 | 1,391 |
| Rebuilt a second | 696,631 | 743,272 | 746,635 | 953,720 | 1,182,973 | 915,608 |
| Rebuild CPU, s | 72.9 | 71.4 | 70.8 | 66.0 | 60.0 | 63.1 |

- B1's steady run does not count: server 9 did not start as a liar, by the race in the baseline's lab that is described below.
- Server CPU is about 30% of the baseline's, and emitter CPU under 60%. Steady's p99 is 4 ms *worse*, and F2 had the slowest entries of all steady runs.
- The baseline's p99 on peak was 225 to 313 ms in the earlier comparison, and 346 to 418 here. Only figures of one table compare.

## The other runs of 14deeb9

A second machine of the same kind, which also ran nothing else. Each of three rounds had the next table's runs and some of the
workloads below it; the ninety days came last. **Its host was busy at first:** the processors waited 231, 79, 23 and 3 s in those
four parts, and the rates on all cores rise in step. No run was repeated or left out, and none had a violation.

| `swlab history` | 1 day, round 1 | Round 2 | Round 3 | 90 days |
|---|---|---|---|---|
| Entries | 4,320,000 | 4,320,000 | 4,320,000 | 20,000,000 |
| First and last hour, ms | 369; 418 | 306; 363 | 297; 269 | 317; 265 |
| Cold, a second | 889,728 | 1,616,032 | 2,200,009 | 1,817,900 |
| Warm, a second | 1,188,004 | 1,277,749 | 1,599,790 | 2,179,930 |
| CPU s of the warm pass: rebuilder; servers | 24.3; 62.1 | 21.5; 54.7 | 19.4; 53.0 | 127.4; 90.7 |
| The rebuilder's peak, MiB | 650 | 684 | 669 | 597 |
| The servers' start, ms | 1,200 | 539 | 832 | 1,812 |
| A server after its start, and at its peak, MiB | 326; 917 | 255; 805 | 303; 742 | 378; 619 |
| Writing took, s | 61 | 66 | 60 | 330 |
| Stored, GB | 4.8 | 4.8 | 4.8 | 27.2 |
| **By hand, on that data:** s; CPU s | | | | |
| All cores | 2.06; 20.7 | 1.95; 21.6 | 2.44; 19.1 | |
| One core | 12.18; 11.98 | 12.40; 12.20 | 11.77; 11.59 | |
| All cores again | 1.63; 19.5 | 1.79; 21.2 | 1.59; 19.6 | |
| **`emit`, on a fresh cluster** | | | | |
| 50 entries a second: CPU ms in 20 s | 498 | 539 | 435 | |
| Its peak memory, KiB | 31,940 | 31,252 | 31,572 | |
| 4,000,000 lines: s; CPU s | 7.63; 19.3 | 8.68; 21.8 | 7.71; 18.9 | |
| Their rebuild with three liars: s; CPU s | 1.98; 9.8 | 2.31; 10.4 | 2.19; 9.5 | |

One core straddles its 360,000: it misses once by CPU time, and twice by the clock. The servers' start and their memory after it
are higher with ninety days than with one; both were taken straight after the writing ([history.md](history.md) has them at rest).

    swlab history --days 1 --entries 4320000 --keep       # and --days 90 --entries 20000000
    swlab up $kept && swlab start $kept 0 2 9 --hostile mixed
    time taskset -c 5 shardwitness rebuild --cluster $kept/cluster.json --identity $kept/investigator --format raw historic | cksum

    swlab up lab --host b && head -c 900000000 /dev/urandom | base64 -w 300 > lines
    time shardwitness emit --cluster lab/cluster.json --identity lab/hosts/b < lines

The three passes by hand had the same checksum, and the busy host's rebuild equalled its input. The slow emitter got a line on
standard input every 20 ms; its CPU is its threads' run time in `/proc/PID/task/*/schedstat`, from the 2nd second to the 22nd.

| `swlab run` | Round | Saved | p50, p99, p99.9, slowest, ms | p99: quiet hosts; flushed | Stored a byte | CPU s: servers; emitters | Largest server, MB |
|---|---|---|---|---|---|---|---|
| `one-tick` | 1 | 2,001,338 | 121, 150, 164, 165 | 165; 55 | 2.86 | 25; 20 | 349 |
| `one-loud-host` | 1 | 1,998,036 | 31, 92, 97, 122 | 98; 16 | 2.92 | 44; 41 | 1,636 |
| `reconnect` | 1 | 1,925,901 | 61, 1,196, 1,679, 1,966 | 1,565; 1,196 | 3.69 | 74; 73 | 883 |
| `slow-at-peak` | 2 | 6,001,459 | 59, 105, 131, 164 | 110; 44 | 3.52 | 219; 174 | 1,443 |
| Peak as above, `--linger 170ms` | 2 | 7,497,241 | 98, 183, 190, 217 | 186; 19 | 3.19 | 125; 161 | 1,483 |
| `idle-hosts` | 3 | 260,046 | 84, 97, 104, 124 | 97; 19 | 37.51 | 319; 177 | 1,313 |
| `steady --duration 10s --linger 80ms` | 1 | 501,518 | 58, 96, 100, 107 | 97; 13 | 3.81 | 13.2; 16.1 | 249 |
| The same | 2 | 501,518 | 58, 96, 101, 114 | 98; 13 | 3.80 | 15.1; 18.5 | 247 |
| The same | 3 | 501,518 | 57, 96, 100, 108 | 97; 12 | 3.81 | 12.8; 17.3 | 237 |

In `reconnect`, p99 was 1,753 ms in the servers' outage, and 865 of the 2,899 entries in doubt came back. In `slow-at-peak` it was
111 ms while the three were slow. The largest load process of `idle-hosts` took 1,486 MB.

## Earlier: 09d143c against the baseline

B is the baseline and L the later commit 09d143c. They ran in the order B1, L1, B2, L2, B3, L3, with no warm-up, each
playing steady and then peak, on a 32-core virtual machine (AMD EPYC) that ran nothing else. No run was repeated or left out.
In each, every entry offered was saved and rebuilt, none was refused, and every verdict was `intact`.

Steady, 3,499,799 entries:

| | B1 | B2 | B3 | L1 | L2 | L3 |
|---|---|---|---|---|---|---|
| Violations, and exit code | 1 | 0 | 1 | 0 | 0 | 0 |
| p50, ms | 56.6 | 56.8 | 57.3 | 57.1 | 59.4 | 59.4 |
| p99, ms | 92.7 | 95.7 | 97.3 | 95.7 | 100.4 | 98.8 |
| p99.9, ms | 113.2 | 119.3 | 122.9 | 100.9 | 222.2 | 115.7 |
| Slowest, ms | 144.4 | 154.6 | 146.4 | 117.2 | 309.2 | 149.5 |
| p99 of quiet hosts, ms | 97.3 | 100.9 | 105.0 | 97.3 | 103.4 | 100.9 |
| p99 with a flush, ms | 24.4 | 27.1 | 31.1 | 9.9 | 26.1 | 27.3 |
| Stored bytes a byte | 3.583 | 3.582 | 3.583 | 3.637 | 3.636 | 3.636 |
| Server CPU, s | 288 | 272 | 332 | 87 | 114 | 124 |
| Emitter CPU, s | 200 | 197 | 233 | 110 | 139 | 149 |
| Largest server, MB | 1,014 | 1,119 | 981 | 1,006 | 1,111 | 981 |
| Rebuilt a second | 822,384 | 449,512 | 732,475 | 864,864 | 733,378 | 694,993 |
| Rebuild CPU, s | 35.9 | 44.4 | 39.2 | 32.2 | 35.8 | 38.6 |

Peak, 7,497,241 entries:

| | B1 | B2 | B3 | L1 | L2 | L3 |
|---|---|---|---|---|---|---|
| Violations, and exit code | 1 | 0 | 0 | 0 | 0 | 0 |
| p50, ms | 65.5 | 66.6 | 66.0 | 57.6 | 61.2 | 62.5 |
| p99, ms | 225.3 | 268.3 | 313.3 | 99.3 | 114.2 | 134.1 |
| p99.9, ms | 405.5 | 397.3 | 471.0 | 122.9 | 138.2 | 198.7 |
| Slowest, ms | 606.2 | 532.5 | 569.3 | 161.8 | 165.9 | 259.1 |
| p99 of quiet hosts, ms | 234.5 | 276.5 | 325.6 | 101.9 | 120.3 | 141.3 |
| p99 with a flush, ms | 164.9 | 222.2 | 276.5 | 30.3 | 52.5 | 70.7 |
| p99 before the kill, ms | 111.1 | 122.4 | 127.5 | 99.3 | 110.1 | 163.8 |
| p99 during it, ms | 102.9 | 112.6 | 114.7 | 97.8 | 102.4 | 107.5 |
| p99 catching up, ms | 352.3 | 356.4 | 426.0 | 106.5 | 126.0 | 137.2 |
| Catching up, s | 17.1 | 18.8 | 18.3 | 10.2 | 12.3 | 12.6 |
| Stored bytes a byte | 3.488 | 3.486 | 3.485 | 3.531 | 3.531 | 3.529 |
| Server CPU, s | 473 | 526 | 544 | 207 | 282 | 287 |
| Emitter CPU, s | 372 | 447 | 441 | 227 | 298 | 305 |
| Largest server, MB | 1,727 | 1,588 | 1,564 | 1,618 | 1,678 | 1,885 |
| Rebuilt a second | 995,517 | 646,099 | 644,065 | 942,367 | 811,982 | 735,559 |
| Rebuild CPU, s | 64.3 | 80.2 | 80.7 | 66.0 | 70.4 | 71.8 |

### What to keep in mind

- **Three of the baseline's six plays failed**, each with one `progress` violation: a server that was to lie in the rebuild
  (9, 0 and 0) did not start, because its folder was "in use by another process". That is the symptom of the lab's own race,
  fixed in c0eb792 ([early-bugs.md](early-bugs.md#the-lab-started-a-server-before-the-killed-one-was-gone)). Liars are started after
  the load, so the figures for saving stand. Those three rebuilds had a liar fewer, and each beat the baseline's clean ones.
- **Each commit was measured by its own lab, and the lab changed in between.** The baseline's takes the stored bytes as soon
  as all servers have caught up. Since bab9f22 it waits until the size stands still ([docs/lab.md](../docs/lab.md#the-figures)),
  and counts the servers' CPU until then too. So the 1.5% more bytes of the later commit are not a like-for-like figure.
  Since c0eb792 the largest server is the largest honest one. The liars have changed too.
- **The machine's host had other tenants.** In the order of running, its processors waited 23, 1, 239, 17, 42 and 32 s for
  the host's. L1, which hardly waited, is the best run in nearly every row, and the only one whose flushed entries stayed
  under 50 ms on peak. Server CPU for the same work differs by about 40% between L1 and L3.

### What it shows

Server CPU fell to 40% of the baseline's on steady and to 54% on peak, and emitter CPU to about 70%. On peak, p99 fell
from 268 to 114 ms, and from 356 to 126 ms while the killed servers caught up. None of these ranges overlap.
Steady's p99, the servers' memory and the rebuild's speed did not improve beyond the baseline's range. Steady's p50 is 2.6 ms
worse, and L2 had the slowest entries of all steady runs.
