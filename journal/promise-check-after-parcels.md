# The promise check after parcels

**Part.** Doubting.

**Status.** Record.

[The last check](promise-check-of-every-scenario.md) came before parcels, replay, `tail`, the index and images, and had never placed a hold among faults.
An independent tester, a model that wrote none of the product, extended [the check](../test/promises/README.md) to those, and ran it while the store, the ledger and the relays were being reworked.

In 27 runs, clients had 973,940 entries confirmed. The judge was given 4,995 rebuilds, 2,119 runs of `tail`, 106 readings of images, 60 searches with an index and 8 holds.
**No confirmed entry was lost, and no command gave a false entry or a false verdict.** No bug of the product was established. Some commands and servers were late, and for four of those cases the cause is not established.

Three to five runs shared four cores, on a machine whose load was between 50 and 350. The data lay in memory, so a sync cost nothing, except in `power-cuts`, whose ext4 lay in memory too.
So the runs say little about the limits of time. The hosts of the new scenarios had rates by Zipf's law, and wrote 11,360 lines of real logs of sshd, Apache, nginx and auditd.

## The runs

`upgrade` began with 42feac1f, and `rolling-upgrade` with 0d4cc111. `minio` is `remote` on MinIO, with versioning in five buckets and a kill of the store, and is not in the repository.
Seeds 31001 to 31003 had the harness without `tail` and images.

| Scenario | Seed | Commit | Confirmed | Rebuilds | Broken promises |
|---|---|---|---|---|---|
| `expiry` | 31001 | c7bc8662 | 22,307 | 137 | none |
| `many-disks` | 31002 | c7bc8662 | 32,305 | 151 | **43** |
| `lives` | 31010 | c7bc8662 | 33,968 | 106 | **42, 43** |
| `held-purge` | 31021 | c7bc8662 | 38,701 | 216 | **42, 46, 75** |
| `stolen-cuts` | 31003 | c7bc8662 | 19,783 | 111 | none |
| `power-cuts` | 31011 | c7bc8662 | 9,888 | 112 | none |
| `replay` | 31030 | c7bc8662 | 27,292 | 180 | none |
| `holds` | 31022 | c7bc8662 | 55,266 | 380 | none |
| `hours` | 31020 | c7bc8662 | 86,123 | 585 | **43, 81, 136**, but out of time |
| `upgrade` | 31031 | c7bc8662 | 67,798 | 166 | **42, 68** |
| `rolling-upgrade` | 31032 | c7bc8662 | 54,955 | 228 | none |
| `minio` | 31034 | c7bc8662 | 12,532 | 35 | none, but the harness failed |
| `overload` | 31033 | c7bc8662 | 20,912 | 123 | none |
| `held-purge` | 31023 | c7bc8662 | 61,438 | 517 | none |
| `thief` | 31035 | e4993cf8 | 13,485 | 88 | none |
| `minio` | 31034 | e4993cf8 | 52,777 | 57 | **42, 43** |
| `hours` | 31040 | e4993cf8 | 5,612 | 461 | **41** |
| `power-cuts` | 31070 | ed973cbe | 10,021 | 123 | none |
| `lives` | 31072 | ed973cbe | 22,439 | 139 | none |
| `rolling-upgrade` | 31071 | ed973cbe | 46,234 | 195 | none |
| `replay` | 31073 | fc92db33 | 26,782 | 182 | none |
| `replay` | 31079 | fc92db33 | 18,194 | 65 | **44**, but the harness failed |
| `many-disks` | 31076 | fc92db33 | 40,382 | 46 | **42**, but out of time |
| `upgrade` | 31074 | fc92db33 | 56,072 | 134 | **42, 43, 68**, but out of time |
| `overload` | 31077 | fc92db33 | 21,649 | 93 | none |
| `replay` | 31081 | fc92db33 | 22,490 | 148 | none |
| `remote-holds` | 31080 | fc92db33 | 94,535 | 217 | **42, 43** |

Two more were stopped and not judged. `remote-holds` 31036 had saturated the harness's proxy with reads of the store, which now go round it. A first start of `replay` 31079 was stopped after 18 s, to add a check that a replay happens.

### Each failure, and how we know its cause

| Run | Promise | Cause |
|---|---|---|
| `many-disks` 31002 | 43 | **Not established.** One audit was killed after 150 s. Six servers died 4 s after its start, all ten then restarted, and for 70 s `status` got no answer within its second. Other commands of that time took up to 85 s, but ended. The harness kept no stacks then, and now does. |
| `minio` 31034 | 42, 43 | **Not established.** Audits took up to 148 s, and an exhibit was killed after 150 s while it waited for servers' answers. Those spanned the store's kill, which the judge does not know of, and all ten servers were once `catching-up` with no fault on them, as after a pause. A server that had lost objects was still 108 entries behind after 90 s, and level 90 s later. |
| `lives` 31010 | 42, 43 | A starved machine, by inference: `status` got no answer from any of the ten, at a load of over 300, and an audit took 52 s. The run never came to a re-keying. Seed 31072 did. |
| `held-purge` 31021 | 42 | The same inference. A wiped server was ready after 82 s, and still on probation at 90. |
| `held-purge` 31021 | 46, 75 | The scenario was wrong. It demanded the entries of a purge that a *quiet* hold keeps waiting, but [a rebuild goes by the cluster file](bugs/quiet-hold-misses-a-signed-purge.md). The runbook did not say so, and now does. The scenario now loses disks under a quiet hold, places it openly, and then demands every entry. |
| `hours` 31020 | 136 | The scenario was wrong. A search reads on beyond its window after a stop, and the hosts were still writing there. Each hit and blind spot that differed was one that only the later search had, from after the earlier one's start or up to 3 s before. |
| `hours` 31020 | 81 | The scenario was wrong: the watcher's inventory named a host outside its grant, which it rightly refused. |
| `hours` 31020 | 43 | Three commands that began together took 48 to 55 s, where 45 are allowed. We infer a starved machine. |
| `hours` 31040 | 41 | The scenario was wrong. All 16 complaints are about the three hosts that only followed a file, and so had no client to confirm anything to. They have RELP too now, and `hours` has not been run since. |
| `upgrade` 31031 | 42, 68 | The scenario was wrong. Three new servers beside seven of 42feac1f get everything by repair, so under load they were `ready` and 274 to 911 entries behind. It now demands `ready` and `status --wait` under load, and that they are level once the hosts stop. Another tester checked that. |
| `replay` 31079 | 44 | The harness gave the servers' metrics the relays' ports. |
| `many-disks` 31076 | 42 | A starved machine, by inference: `status` got no answer from any of the ten within its second, while saves went on. The run reached its limit of time among three liars, before the rebuilds from four servers. |
| `upgrade` 31074 | 42, 68 | **Not established.** Beside seven old servers and under load, the three new ones were `ready`, but the new demand of `status --wait 90s` failed. The runbook asks only for `ready` there. It may be that they cannot be confirmed before the second step, or the machine may have been too slow. The demand stands. |
| `upgrade` 31074 | 42, 43 | Later two servers were still catching up after 90 s, `status` then got no answer from any, and five commands of one period took about 50 s. We infer a starved machine. The run reached its limit of time while images were read, so **no upgrade from 42feac1f has passed whole.** |
| `remote-holds` 31080 | 42, 43 | **Not established.** Eight commands were late, and two of them, both audits, were killed after 150 s while they waited for answers. `status` once got no answer from any server, so the machine was starved. But both runs with a remote store had a command killed, so its reads need timing on a quiet machine. |

## Each promise

- **Held in every run that reached it:** 1 to 5, 7 to 13, 15 to 31, 33 to 40, 47 to 49, 59, 80, 85 to 87, 89 to 91, 121, 122, 135, 137.
- **Broken only by a wrong scenario, and held in the others:** 41, 44, 46, 75, 81, 136.
- **Broken by lateness:** 42 and 43, and 68 only in that it includes 42.
- **Not reached:** 6, 14, 32, 45, 50 to 58, 60 to 67, 69 to 74, 76 to 79, 82 to 84, 92 to 95, 97, 108, 109, 115 to 120, 123 to 125, 138. [The map](../test/promises/tests.md) has the tests of those.

Against the manual, the list of promises lacked images and the watcher's events. They are now 137 and 138. Promises 52 to 54 are figures, which this check does not measure.

## That the checkers can fail

The self-test saw all 31 planted faults, at c7bc8662 and at e4993cf8. Fourteen new ones were planted in thinned records of `held-purge` and `hours`, and each was seen: five in `tail`, five in images, three in the index and one in a hold.

A second harness, which shares no code with this one and is not in the repository, ran once at e4993cf8, with 39,983 confirmed entries, a firewall and slow syncs. It caught all 17 falsifications that applied to that record, and found no loss.
It complained of a wait of 34 s while a relay had a fault, which it classes as [a known issue](../docs/known-issues.md#writes-can-stop), and of exit code 2 for a `--since` in the future, which the changelog announces.

## How hours and days pass

| Option | Outcome |
|---|---|
| Wait for real hours | One hour that an index can skip takes 70 minutes. Not run. |
| Set only the servers' clocks back, as `expiry` does | It needs `--by-servers-dates`, which the runbook forbids there, and a server that takes no `--remote`. |
| Step the clocks under running hosts | Their uptimes would prove the step, and a host with a wrong clock is always scanned. Not run. |
| **One clock for all programs, which leaps while the hosts are stopped** | Cuts go by real sightings, and an hour takes five minutes. Every such hour has a stop in it. |

We wrongly guessed that the usual clients would do for the index. Their refusals fall near the edges of hours that are so short, and the index spared at most 4% of the entries. With other inputs it spared up to 40%, and the scenario now fails if it spares none.

## What was not reached

- The scenarios that the table lacks, among them `random`, `disks`, `frozen`, `clocks` and those of registrars. `daemons.py` was not run.
- Any commit after fc92db33.
- A purge with a remote store, Object Lock, an endless indexer, and hours on a real clock.
- Images that an intruder has forged with sound checksums. Here they were old or damaged.
- Any load near the fleet's: a run had at most 1,000 entries a second.
