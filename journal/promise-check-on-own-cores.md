# The promise check on cores of its own

**Part.** Doubting.

**Status.** Record.

[The last check](promise-check-after-parcels.md) was starved, left four cases of lateness unexplained, and missed most scenarios. An independent tester, a model that wrote none of the product,
ran [the check](../test/promises/README.md) again, with two cores for each run and the data on a shared disk. It ran first while the store and the relays were being changed, and then on the frozen commit 98e5f562.

In 44 runs before the freeze and 34 on that commit, clients had 1,487,044 and 1,062,816 entries confirmed. On that commit the judge was given 5,698 rebuilds, 1,573 runs of `tail`, 141 readings of images, 30 searches with an index and 4 holds.
**No confirmed entry was lost, and no command gave a false entry or a false verdict.** Two bugs of the product were found, each of which keeps a server out of the margin. One is fixed, and [the other is open](bugs/old-folder-awaits-what-a-hold-came-after.md).
Three checks were wrong. Promises 42 and 43 still failed their limits of time in some runs, and promise 41 did once.

## On the frozen commit

`make upgrade` passed from e74b3cf8, 73d2b7d9, 93b3c97c and 42feac1f, once each. `upgrade` began with 42feac1f, and `rolling-upgrade` with abd86f5f.

These 29 runs broke nothing: `power-cuts` 42006, `seizures` 42005, `many-disks` 42010, `upgrade` 42002, `rolling-upgrade` 42009, `random` 42014, `replay` 42012, `cut-objects` 42015, `restart-all` 42018, `full-disks` 42016, `slow-seventh` 42017, `thief` 42021, `expiry` 42022, `hours` 42001, `dead-host` 42043, `disks` 42011, `crashes` 42027, `liars` 42024, `lives` 42023, `quorum` 42030, `last-four` 42029, `held-purge` 42020, `frozen` 42031, `deaf-relays` 42042, `crowd` 42036, `sites` 42041, `slow-liars` 42044, `outage` 42048, `signals` 42045.

| Other run | Outcome |
|---|---|
| `remote-holds` 42008 | **It broke 42.** A server that was rolled back stayed `catching-up` for 270 s, until a hold was released. That is [the open bug](bugs/old-folder-awaits-what-a-hold-came-after.md). |
| `busy-relays` 42007 | **It broke 43.** One `rebuild --all` took 49 s, where 45 are allowed. We did not trace it. |
| `overload` 42004 | It broke 81, but [the judge was wrong](#a-repeat-is-no-sign-of-life). The record holds under the mended one. |
| `replay` 42003 | It broke nothing, but [saw no replay](#a-replay-outlasts-the-scenarios-kills), and so ended early as a failure of the harness. |
| A variant of `replay` 42003 | It broke nothing. It waits for a replayed entry before each kill, and is not in the repository. |
| `registrars` 42038 | It was stopped after 397 s for lack of time, and not judged. |

Of the promises that a record can show, none of those runs reached 14, 60, 115 to 117 or 123. The earlier runs reached all of these but 60.

## Before it

`make upgrade` passed from each of the four releases at 5fa644f8. CI shared the cores of most runs at 4d2bdcf8 and d2a06c0c. Runs that were made only to find a cause are in the text.

| Commit | Broken promises | Scenarios and seeds |
|---|---|---|
| abd86f5f | none | `frozen` 41001, `many-disks` 31002, `remote-holds` 31080 |
| abd86f5f | 42, 68 | `upgrade` 31074 |
| abd86f5f | 43 | `disks` 41002 |
| 5fa644f8 | none | `upgrade` 31074, `random` 41010, `upgrade` 41004, `seizures` 41012, `busy-relays` 41013, `quorum` 41015, `last-four` 41017, `restart-all` 41016, `registrars` 41018, `hours` 41003, `crashes` 41020, `holes` 41022, `flapping` 41021, `slow-seventh` 41023, `full-disks` 41025, `clocks` 41024, `crowd` 41027, `refills` 41026 |
| 5fa644f8 | 43 | `minio` 31034 |
| 5fa644f8 | 42 | `remote` 41011, `cut-objects` 41040 |
| 5fa644f8 | 41 | `liars` 41014 |
| 5fa644f8 | 42, 43 | `stolen-registrar` 41019 |
| 4d2bdcf8 | none | `power-cuts` 41052, `overload` 41051, `flood` 41028, `stolen-purge` 41029, `relays-hung` 41030, `deaf-relays` 41031, `slow-liars` 41033 |
| 4d2bdcf8 | none, but the harness failed | `replay` 41050 |
| 4d2bdcf8 | 42 | `dead-host` 41032 |
| d2a06c0c | none | `sites` 41034, `remote` 41011, `signals` 41036, `dark-hosts` 41035, `near-clocks` 41037, `rolling-upgrade` 41053 |
| d2a06c0c | 42, 43 | `cut-objects` 41040 |

| Run | Cause |
|---|---|
| `remote` 41011 and `cut-objects` 41040, at 5fa644f8 | [The bug](#the-bug-that-is-fixed). |
| `upgrade` 31074, at abd86f5f | [The check was wrong](#status---wait-beside-seven-old-servers). |
| `liars` 41014 | Three servers lied and all three relays forged, and a host that had just started saved nothing for 33 s, where 30 are allowed. By its log, its first direct call came while a fourth server was getting over a kill. That fits two open bugs, [hung relays](bugs/hung-relays-stop-a-running-host.md) and [the wait for a round](bugs/small-cluster-waits-a-round.md). |
| `minio` 31034, `disks` 41002, `stolen-registrar` 41019 | Ten commands took 46 to 65 s, where 45 are allowed, and [ended](#the-commands-that-were-killed-after-150-s). In the last run a wiped server was also ready some seconds after the limit of 90. It had refilled all but one stream in 45 s, and then gained a steady 40 entries a second on that one. We did not find out why that is so slow. |
| `cut-objects` 41040 at d2a06c0c, `dead-host` 41032 | Starved by CI, by inference: for minutes, `status` got no answer from any server within its second. |
| `replay` 41050 | [It saw no replay](#a-replay-outlasts-the-scenarios-kills), and so ended early. |

## The bug that is fixed

In `remote` 41011, a server had repaired an object that was cut short in its bucket, and was ready. After its next restart it stayed `catching-up`, with one unverified byte, for the rest of the run. Nothing was lost, but it was out of the margin.

We first guessed that the settling of objects was blocked on the short one. The goroutines of three such servers showed nothing blocked. The scrub gives an object whose own indexes are damaged the same mark as a file of indexes
in the data folder that has lost its end. A start then awaited the object's indexes until a mend, which for a remote segment waits an hour. e85d092b fixed that, and `cut-objects` is the new scenario for it.

## What the last check left open

### The commands that were killed after 150 s

No command within the margin was killed this time, also with the old seeds: `many-disks` 31002 and `remote-holds` 31080 held. The scenario with MinIO had been lost, so `minio` is a new one, and its seed 31034 is not the old schedule.

- In `many-disks` 31002 the longest command took 88 s. It began just before six servers were killed, and ended three seconds after seven were ready again. So that schedule makes a command wait for 85 s even on its own cores.
- A second run of `minio` 31034, which held, took the servers' goroutines whenever a command was 20 s old. In 18 of 20 such moments servers were reading from the bucket, whose traffic passes through the harness's proxy.
  The commands had run for 0.4 to 2.1 s, and had waited for a core for 1.8 to 13 s.

So we found slow commands and no hang. That the three old ones were only slow is an inference, since their stacks were not kept. Two cores are still too few for the heavier scenarios: they were 80 to 95% busy while commands were late.
We did not repeat a late run on more cores, so a slowness of the product is not excluded.

### `status --wait` beside seven old servers

The scenario demanded that this succeed, and it failed on a quiet machine too. It cannot succeed: it waits for the full margin of writes, and three upgraded servers hear only each other, so they are not writable.
That is the right answer, since an operator takes its success as leave to restart a server. The scenario now demands of the same command that it run out, and that its margin of saved entries be full.
That shows that all ten hold what was saved before it began. Another tester checked the change, and `upgrade` from 42feac1f has since passed whole in all three runs.

### 47 of 50 entries in the cold upgrade

The test waited until all ten servers held everything, then made its bundles, and then stopped four servers. But it had silenced only one of the host's two clients: HTTP went on, with three entries in each request.
Each bundle had 9 to 21 entries from after that wait.

| Variant | Runs | Outcome |
|---|---|---|
| As it was, but for a random pause of up to half a second | 14 | All passed. |
| The host's bundle is made last, and in two runs one of the four is paused for 1 s then | 4 | All passed. |
| That server is paused for 2 s | 2 | Both failed, by 6 and 3 entries. **The old programs gave the same short counts** from copies of the same stores. What was missing had been sent under 0.9 s before the stop. |
| The same, with a second wait after the bundles | 1 | It passed. |

So the upgrade lost nothing, and those entries had never reached that server. The test now has the second wait, and its demands are the same. Another tester checked that.

## Two more faults of the check

### A repeat is no sign of life

In `overload` 42004, `watch` called a host silent, and the judge objected because a request had just been confirmed to it. That was the third try of a request from 44 s earlier, which was stored once (promise 79).
A rebuild and `hosts` agreed that the servers had got nothing newer. The judge now leaves such repeats out, and the same record then holds. Another tester checked that.

### A replay outlasts the scenario's kills

`replay` fails as a harness unless some server has stored a replayed entry before one of its kills. Of the seeds 41050, 41054 and 41055, only the last got that far, at 5fa644f8 and at 4d2bdcf8 alike. So it was no regression, as we first feared.
A server stores a portion only once it has all of it, and in `replay` 42003 the first was stored 17 s after the servers' return to their narrow links. That is longer than the kills last.
The scenario is unchanged. It should wait for the first portion, as the variant above did.

## That the checker can fail

The self-test saw all 31 falsifications of a good record, at 5fa644f8, and again at 98e5f562 with the mended judge. Those for `tail`, images, the index and holds were not planted again.

## The list of promises

Each promise of the brief has a number. Against the manual, the list lacked replay and a stolen indexer, which are now 139 and 140. It also lacked three sentences, now in 17, 34 and 135:
a spool that has lost its end, a read that cannot be logged, and a feed's cursor. We read the pages on relays, following, indexing, images, the spool and the Go API whole, and searched the others for words such as "never".

## What was not run

- On the frozen commit: `clocks`, `dark-hosts`, `flapping`, `flood`, `holds`, `holes`, `minio`, `near-clocks`, `refills`, `relays-hung`, `remote`, `stolen-cuts`, `stolen-purge`, `stolen-registrar`, and the end of `registrars`.
  `holds` and `stolen-cuts` were not run before it either.
- `daemons.py`, real logs as the hosts' lines, and whatever [the check leaves out](../test/promises/README.md#what-it-leaves-out).
- Any load near the fleet's. A run has about 1,000 entries a second, so it hardly reaches what the store and the relays do for a saturated disk or link.
