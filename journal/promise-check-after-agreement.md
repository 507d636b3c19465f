# The promise check after agreement

**Part.** Doubting.

**Status.** Record.

Servers now vote and echo before they store, and refills, expiry, inputs and verdicts have changed too. A model that wrote none of that ran the promise check
with new seeds, and added schedules and a judgment of its own. It checked commits 319ef926 and 9dd70e0a.

**Nothing broke in 26 runs.** Clients had 724,688 entries confirmed, and 4,191 rebuilds were judged. No run was repeated, and `test/promises` needed no change.
Up to six runs shared six cores of a machine whose load was between 35 and 270. With seven honest servers in reach, the longest stall was 13.3 s.
The longest command took 39.0 s, and the longest wait for `ready` 31.8 s.

## The existing scenarios

| Scenario | Seed | Commit | Confirmed | Rebuilds |
|---|---|---|---|---|
| `random` | 81401 | 319ef926 | 23,597 | 187 |
| `crashes` | 81402 | 319ef926 | 22,839 | 134 |
| `liars` | 81403 | 319ef926 | 33,843 | 203 |
| `disks` | 81404 | 319ef926 | 97,134 | 394 |
| `last-four` | 81405 | 319ef926 | 27,392 | 180 |
| `restart-all` | 81406 | 319ef926 | 20,421 | 88 |
| `quorum` | 81407 | 9dd70e0a | 13,157 | 119 |
| `thief` | 81408 | 9dd70e0a | 32,852 | 141 |
| `stolen-purge` | 81409 | 9dd70e0a | 39,497 | 147 |
| `expiry` | 81410 | 9dd70e0a | 28,839 | 156 |
| `holes` | 81411 | 9dd70e0a | 16,963 | 221 |
| `clocks` | 81412 | 9dd70e0a | 58,798 | 266 |
| `dead-host` | 81413 | 9dd70e0a | 27,620 | 91 |
| `power-cuts` | 81414 | 9dd70e0a | 7,564 | 120 |
| `stolen-cuts` | 81415 | 9dd70e0a | 35,626 | 272 |
| `lives` | 81416 | 9dd70e0a | 27,846 | 201 |

## Schedules aimed at agreement

These used the processes, clients, proxy and judge of `test/promises`. Their script is not in the repository.

- `vote-kill` and `vote-power` delay echoes by up to a second, then kill, or cut the power of, four to ten servers and all hosts. After a kill, three disks may be wiped too. The servers must answer before any host is back.
- `power-storm` cuts the power of four to ten servers, with echoes late, as soon as hosts save again.
- `wipe-turn` wipes all ten disks in turn, as fast as the margin allows, while hosts write to changing sevens and are killed.
- `mesh` cuts links between servers, in halves, in threes or at random, while hosts reach all.
- `twins` and `twins-power` run a copy of each host beside it, while servers are cut apart and then are killed or lose power.

| Scenario | Seed | Commit | Confirmed | Rebuilds |
|---|---|---|---|---|
| `vote-kill` | 81451 | 319ef926 | 7,478 | 206 |
| `twins` | 81452 | 319ef926 | 14,389 | 136 |
| `wipe-turn` | 81453 | 319ef926 | 65,645 | 176 |
| `mesh` | 81454 | 9dd70e0a | 12,198 | 71 |
| `vote-power` | 81455 | 9dd70e0a | 7,065 | 104 |
| `twins` | 81456 | 9dd70e0a | 31,319 | 89 |
| `vote-kill` | 81457 | 9dd70e0a | 8,402 | 162 |
| `mesh` | 81458 | 9dd70e0a | 25,532 | 130 |
| `twins-power` | 81459 | 9dd70e0a | 17,123 | 98 |
| `power-storm` | 81460 | 9dd70e0a | 21,549 | 99 |

The added judgment holds the last rebuilds against every confirmation. It also judges `search`, which ran throughout, with and without windows: no hit is false or repeated,
no confirmed match is missing unless servers were out and the search says so, and exit code 0 lacks nothing. Of 267 searches, 25 were `intact`, 239 `open` and 3 `incomplete`.
Four faults were planted in one record (a lost entry, a lost hit, a false hit, and a hit missing from an `intact` search), and it found each.

One wrong guess: the logs of `vote-power` say that files were deleted. All of those lines date from the run's end, when the harness takes the disks away.

## What was not reached

- Promises 14, 32 and 45, and those from 50 on.
- The scenarios `outage`, `flapping`, `crowd`, `slow-seventh`, `relays-hung`, `slow-liars`, `flood`, `full-disks` and `remote`, and the check's self-test.
- A second run of `wipe-turn`, with seed 81461, was stopped for lack of time before it was judged.
- Later commits, among them d8cb4c9f, which changes when damage to a host's last batch shows.
- The upgrade and the switch to agreement, and `watch`.
- Heavy load. A run has about five hosts, and under a thousand entries a second.
- A kill between a vote and its store was made likely by late echoes, but was not observed. Waits for the probation left `vote-kill` and `vote-power` only one or two falls in a run.
