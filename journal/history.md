# Ninety days of one host

**Part.** Rebuilding.

**Subject.** Ninety days of one host.

**Status.** Stands.

Nothing may cost in proportion to the age of a chain. `swlab history` writes 129,600 epochs through the real emitter and
servers, and rebuilds them with three `mixed` liars. The ten servers share the rebuilder's 32 cores. "Cold" means servers
that have just started, with their files dropped from the page cache; a cache below the virtual disk is beyond our reach.

| target | where it stands |
|---|---|
| first and last hour, 1 s cold | met on a quiet machine with 15 days (0.5 s), and by hand with 90 (0.4 s); **missed in both full 90-day runs**, on a busy one |
| a start in 5 s | met: 2.4 s straight after the writing, 0.2 s at rest |
| no growth from 1 day to 90 | the start at rest does not grow; memory at rest goes from 42 to 49 MiB; **both are higher straight after the writing** |
| 650,000 entries/s cold | met when quiet (827,000); 638,000 to 1.27M when busy |
| 3M entries/s warm | **missed**: 1.5 to 1.6M when quiet |
| the rebuilder in 1 GiB | met: 778 MiB at most |

A later run of 90 days, of 14deeb9 on a quiet machine, met the hours with 0.3 s each: see [baseline.md](baseline.md#the-other-runs-of-14deeb9).

**No 90-day run on this page had a quiet machine.** "Load" is the load average of 32 cores, nearly all of it other work.

## Every run of `swlab history`

None had a wrong byte.

| commit | days | entries | load | hours, ms | cold /s | warm /s | rebuilder: CPU s, MiB | start, ms | server's peak, MiB |
|---|---|---|---|---|---|---|---|---|---|
| 98ae051 | 90 | 20M | 130 to 260 | 1,084; 1,017 | 822,350 | 1,205,892 | 112, 725 | 10,233 | 425 |
| c792665 | 90 | 20M | 50 to 200 | 1,228; 1,727 | 638,358 | 775,152 | 112, 739 | 2,375 | 760 |
| c792665 | 1 | 360,000 | 44 to 53 | 598; 638 | 277,517 | 216,680 | 3, 523 | 611 | 423 |
| 4a4f7e7 | 15 | 3.6M | quiet | 475; 525 | 826,768 | 1,475,364 | 27, 571 | 1,197 | 553 |

The second run's rebuilds shared the machine with a rebuild of 40,000 hosts of our own, for part of the time. Writing took
569 and 520 s for 90 days, and left 27 GB. A server's peak includes the writing, which crams days into seconds.

By hand, on the data that those runs kept, with the same liars, and the output thrown away:

| commit | data | load | |
|---|---|---|---|
| a working copy that was not kept | 90 days | 100 to 117 | everything, warm: 13.7 and 22.7 s |
| 716cc74, about | 90 days | 80 | everything, warm: 13.7 s; the last hour, warm: 0.38 to 0.50 s |
| 5eb2b7c | 90 days | 100 | cold, three times each: the first hour 0.39 to 0.42 s, the last 0.36 to 0.41 s |
| 5eb2b7c | 90 days | 100 to 146 | everything: 15.7 s cold, 17.9 s warm, 778 MiB |
| 2e0ca4a | 15 days | quiet | everything, twice in a row, three times: 2.94 to 3.25 s, then 2.65 to 2.82 s |
| 4a4f7e7 | 15 days | quiet | the same, alternately with the row above: 2.56 to 2.74 s, then 2.19 to 2.25 s |

Other changes, to repair among them, also lie between the last two commits.

## What was found

**A start took 10 s.** The store was open in a moment; the rest was catching up. A server that is killed compares with its
nine peers what was written in about the last 25 s, which here is days. For each epoch and peer it parsed the index of 256
epochs again. The store now keeps 32 parsed indexes (716cc74), and the next run started in 2.4 s. With its marks deleted, a
server compared all 90 days in 10 s.

**A start at rest grew with the store.** We first blamed the neighbours' chapters, which are spread over many segments.
Wrong: the catalogue had never reached the disk, so each start after a kill read every index (see [bugs](early-bugs.md)). Ten
servers at once, cold, until all are ready, three times each, at load 110 to 200:

| | 1 day | 90 days |
|---|---|---|
| before | 0.13 to 0.21 s, 42 to 43 MiB | 0.56 to 0.63 s, 48 to 63 MiB |
| after (4a4f7e7) | 0.11 to 0.23 s, 41 to 43 MiB | 0.18 to 0.25 s, 46 to 52 MiB |

The catalogue of 90 days is 172 kB. We did not find out what the remaining 7 MiB are; the caches that could hold them are bounded.

**Opening key shares was 40% of the servers' time**, with 154 entries an epoch. Doing it with the code that wraps them took
38 to 44 us, against 78 to 84 us for crypto/hpke (bdf8d86). Every figure from c792665 to 5eb2b7c includes that.
The [review](review.md) then put crypto/hpke back, so that a second implementation opens all that ours wraps.

**Warm was often slower than cold.** Some seconds after the liars start, the honest servers begin to chase the epochs that
the liars misreport. With nothing being rebuilt, that took them four to five cores in all, and about two after repair
learned to survey from its peers' lists (c1d41bf). The warm rebuild comes last, and so pays for it.

## Why 3M entries/s is out of reach here

[A rebuild on all cores](rebuild-all-cores.md) has what came after this.

On the quiet machine a warm pass over 3.6M entries took 2.2 s, with 26 CPU seconds in the rebuilder and about 23 in the
servers, half of that in the liars. That is 14 us an entry, so 32 cores that never wait would give 2.3M/s. In the
rebuilder's profile for 90 days, SHA-256 is 32% and the three signatures of each epoch 23%. A later checkpoint cannot stand
in for an earlier one's signatures, as a later header does within an epoch: a thief has the later keys. With the servers on
machines of their own, 7 us an entry would be about 4M/s (an extrapolation). [The speed of a rebuild](rebuild-speed.md) has
what else was tried.
