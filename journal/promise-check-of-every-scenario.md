# The promise check of every scenario

**Part.** Doubting.

**Status.** Record.

[The last check](promise-check-after-registrars.md) left twenty scenarios out, and one failure unexplained. A model that wrote none of the product ran them all, made the judge stricter, and reviewed some loosened tests.

## The final check

All 36 scenarios ran once at e34ad817, after the last change to the product, with new seeds. Clients had 1,185,409 entries confirmed, and 7,611 rebuilds were judged.
**No entry was lost, and none was false. Thirty runs held, five broke a lesser promise, and one ran out of time.** None was repeated, and the judge was not changed.

Nine ran at a time, on 32 cores whose load was between 80 and 310. The data lay in memory, so a sync cost nothing. `upgrade` began with 73d2b7d9. `daemons.py` was not run.

| Scenario | Seed | Commit | Confirmed | Rebuilds | Broken promises |
|---|---|---|---|---|---|
| `dark-hosts` | 95205 | e34ad817 | 26,188 | 132 | none |
| `many-disks` | 95207 | e34ad817 | 40,559 | 207 | none |
| `remote` | 95204 | e34ad817 | 37,557 | 122 | none |
| `expiry` | 95209 | e34ad817 | 31,889 | 155 | none |
| `refills` | 95206 | e34ad817 | 58,791 | 205 | none |
| `lives` | 95201 | e34ad817 | 43,909 | 199 | none |
| `upgrade` | 95203 | e34ad817 | 65,145 | 382 | none |
| `stolen-registrar` | 95208 | e34ad817 | 87,724 | 394 | none |
| `frozen` | 95213 | e34ad817 | 15,675 | 172 | **19, 37** |
| `stolen-cuts` | 95211 | e34ad817 | 39,784 | 233 | none |
| `registrars` | 95212 | e34ad817 | 44,616 | 342 | none |
| `clocks` | 95210 | e34ad817 | 48,053 | 240 | **3, 24, 37** |
| `flood` | 95214 | e34ad817 | 36,256 | 163 | none |
| `crowd` | 95216 | e34ad817 | 40,302 | 696 | none |
| `disks` | 95202 | e34ad817 | 97,502 | 314 | none, but out of time |
| `last-four` | 95217 | e34ad817 | 24,998 | 219 | **81** |
| `power-cuts` | 95219 | e34ad817 | 11,910 | 235 | none |
| `liars` | 95220 | e34ad817 | 22,605 | 268 | none |
| `stolen-purge` | 95218 | e34ad817 | 35,746 | 155 | none |
| `quorum` | 95215 | e34ad817 | 5,711 | 149 | none |
| `random` | 95222 | e34ad817 | 19,805 | 112 | none |
| `dead-host` | 95221 | e34ad817 | 37,152 | 204 | **42** |
| `holes` | 95223 | e34ad817 | 12,779 | 145 | none |
| `thief` | 95224 | e34ad817 | 29,078 | 177 | none |
| `signals` | 95225 | e34ad817 | 30,734 | 204 | none |
| `full-disks` | 95227 | e34ad817 | 18,143 | 198 | none |
| `deaf-relays` | 95229 | e34ad817 | 6,576 | 116 | **41** |
| `crashes` | 95230 | e34ad817 | 21,504 | 142 | none |
| `flapping` | 95231 | e34ad817 | 20,938 | 112 | none |
| `sites` | 95232 | e34ad817 | 21,089 | 80 | none |
| `restart-all` | 95228 | e34ad817 | 21,385 | 120 | none |
| `slow-seventh` | 95233 | e34ad817 | 14,091 | 108 | none |
| `slow-liars` | 95235 | e34ad817 | 20,506 | 158 | none |
| `relays-hung` | 95234 | e34ad817 | 14,368 | 115 | none |
| `outage` | 95236 | e34ad817 | 17,995 | 161 | none |
| `busy-relays` | 95226 | e34ad817 | 64,346 | 477 | none |

- **`last-four`, 81.** [The watcher showed stopped hosts as running](bugs/watch-misses-a-stop-on-three-holders.md), with three liars and a fourth holder down.
- **`frozen`, 19.** [One rebuild called a host `intact` just after its thaw](bugs/intact-just-after-a-thaw.md). Promise 37 only sums up others.
- **`deaf-relays`, 41.** [One host resumed after 31.5 s](bugs/small-cluster-waits-a-round.md), where 30 are allowed.
- **`dead-host`, 42.** This is [the open bug](bugs/liars-keep-servers-unsettled.md) that the scenario plays.
- **`clocks`, 3 and 24.** One window lacked 1,191 [strays](bugs/strays-are-written-apart.md). It was `open`, named and counted them, and wrote them all apart.
  The judge wants an entry to have passed the window's end. The host was stopping at that end, so we infer that a batch without entries did. The judge is too narrow there, and has been left so.
- **`disks`** reached the limit of 640 s in its last rebuilds, among more than three liars. All before that was judged and held. Its files were not searched for plain text or panics.

An earlier start, at 441bfaba, was stopped when the product changed. Only `dark-hosts` had ended, and held with seed 95105. The eight others that had begun were not judged.

## The earlier runs

Five to eight ran at a time, on 32 cores whose load was between 35 and 420. The data lay in memory, so a sync cost nothing. `upgrade` began with 73d2b7d9.
A commit with a plus had the harness of that moment, which was not yet merged. No entry was lost, and none was false.

| Scenario | Seed | Commit | Confirmed | Rebuilds | Broken promises |
|---|---|---|---|---|---|
| `thief` | 94101 | 12ec4e76 | 30,215 | 131 | none |
| `stolen-purge` | 94104 | 12ec4e76 | 39,515 | 184 | none |
| `holes` | 93105 | 12ec4e76 | 13,880 | 235 | none |
| `stolen-cuts` | 94103 | 12ec4e76 | 50,431 | 160 | **48** |
| `random` | 94105 | 12ec4e76 | 25,894 | 206 | none |
| `crashes` | 94106 | 12ec4e76 | 23,734 | 106 | none |
| `quorum` | 94108 | 12ec4e76 | 15,984 | 125 | none |
| `lives` | 94102 | 12ec4e76 | 64,278 | 386 | none |
| `restart-all` | 94109 | 12ec4e76 | 20,470 | 116 | none |
| `many-disks` | 94110 | 12ec4e76 | 50,728 | 191 | none |
| `disks` | 94107 | 12ec4e76 | 91,424 | 450 | none |
| `full-disks` | 94112 | 12ec4e76 | 17,719 | 258 | none |
| `last-four` | 94113 | 12ec4e76 | 31,285 | 182 | none |
| `remote` | 94111 | 12ec4e76 | 38,294 | 138 | none |
| `flapping` | 94115 | 12ec4e76 | 18,214 | 143 | none |
| `dead-host` | 94114 | 12ec4e76 | 37,417 | 178 | **42** |
| `sites` | 94116 | 12ec4e76 | 21,419 | 105 | none |
| `slow-liars` | 94118 | 12ec4e76 | 19,502 | 113 | none |
| `slow-seventh` | 94117 | 12ec4e76 | 17,219 | 117 | none |
| `flood` | 94119 | 12ec4e76 | 35,838 | 174 | none |
| `crowd` | 94120 | 12ec4e76 | 41,595 | 1039 | none |
| `deaf-relays` | 94201 | 12ec4e76+ | 4,961 | 130 | none |
| `signals` | 94202 | 12ec4e76+ | 30,642 | 239 | none |
| `stolen-cuts` | 94103 | 12ec4e76+ | 45,807 | 306 | **80** |
| `clocks` | 94301 | 73bac485 | 27,793 | 119 | the harness failed |
| `stolen-purge` | 94303 | 73bac485 | 39,053 | 201 | none |
| `expiry` | 94302 | 73bac485 | 43,451 | 302 | **27** |
| `clocks` | 94307 | 73bac485 | 24,232 | 76 | the harness failed |
| `power-cuts` | 94306 | 73bac485 | 10,847 | 327 | none |
| `flood` | 94308 | 73bac485 | 35,116 | 249 | none |
| `upgrade` | 94305 | 73bac485 | 69,987 | 332 | none |
| `holes` | 94309 | 73bac485 | 20,875 | 179 | none |
| `holes` | 94310 | 73bac485 | 17,264 | 292 | none |
| `holes` | 94311 | 73bac485 | 12,039 | 199 | none |
| `registrars` | 94401 | da699349 | 42,319 | 237 | none |
| `clocks` | 94301 | da699349 | 42,130 | 259 | none |
| `expiry` | 94302 | da699349 | 42,360 | 283 | none |
| `stolen-registrar` | 94402 | da699349 | 82,753 | 332 | none |
| `clocks` | 94307 | da699349 | 35,669 | 242 | none |
| `liars` | 94403 | da699349 | 23,733 | 240 | none |
| `frozen` | 94404 | da699349 | 15,227 | 416 | none |
| `expiry` | 94406 | da699349 | 42,238 | 265 | none |
| `clocks` | 94405 | da699349 | 44,027 | 255 | none |
| `stolen-cuts` | 94407 | da699349 | 56,236 | 270 | none |
| `relays-hung` | 94503 | a6e4f4d5 | 15,683 | 149 | none |
| `busy-relays` | 94501 | a6e4f4d5 | 57,305 | 453 | none |
| `deaf-relays` | 94505 | a6e4f4d5 | 5,335 | 151 | none |
| `refills` | 94502 | a6e4f4d5 | 61,078 | 396 | none |
| `dark-hosts` | 94504 | a6e4f4d5 | 35,161 | 291 | none |

The self-test saw all 28 planted faults with seed 94304 at 73bac485.

- **`dead-host`, 42.** This is [the open bug](bugs/liars-keep-servers-unsettled.md) that the scenario plays. Two honest servers were ready, but unsettled in the dead host's stream until the slow liars were gone.
- **`stolen-cuts`, 48.** The harness was wrong. It sets the servers back by 60 days, but liars ran by the true time. So a server came back from lying with records that looked young, and was a fourth fault when three others were down.
  In a schedule with only that, none of five lives could be cut, and all five once the liar had the servers' clock. Liars now have it, and the judge is as it was.
- **`stolen-cuts`, 80.** Two searches lacked one hit each that had expired, said `open`, and named neither the cut nor a wrong clock. The cut's date was 60 days early, since the scenario forces it with `--by-servers-dates` under clocks that are behind, which the runbook forbids.
  Receipts usually show those clocks. This host had ended within a second of its first kept epoch, so we infer that it had sealed none. Promise 80 has no words for this, so the judge got no allowance, and it can happen again.
- **`expiry`, 27.** `hosts` no longer listed a life that had been cut whole two retentions before. Promise 125 and R33 demand that. The judge now allows just this, and another model checked the allowance.
- **`clocks`, twice.** Our new reading of `--apart` expected the field `message`, and crashed. The judge then missed the strays, and the run had no last rebuild. Both seeds held once that was mended.
- **`holes`** did not fail again. [Its bug](bugs/audit-incomplete-among-holes.md) has the likely cause, and now a marked test.

## What the judge now demands

- A stray must be in the `--apart` file, byte for byte. It had only to be named and counted, which was [less than promise 24 says](bugs/strays-are-written-apart.md). We took one stray out of each of 59 rebuilds, and the judge saw all 59.
- A search without `--until` may choose its end, but no more than 90 s back. Any end had passed.
- A search may leave out a backdated entry only if the host's clock could have passed the window's end. That the true time had passed it was enough before. Without any such allowance, 15 checks of two runs fail, all on strays that the search names.
- A cut or a purge excuses only its own numbers from a search. It had excused every hit of that host.
- A hole must show in a rebuild's last line, and in the summary of `rebuild --all` (promise 60). The check for promise 59 was there, and now has its number.
- The new scenario `signals` stops hosts with SIGINT and SIGHUP (promise 62).

## What has no test

Of the 108 numbered promises, only 52, 53 and 54 have neither a test nor a scenario. They are figures, as is the size in 55. Promise 67 had neither, and its first test [found that it says too much](bugs/audit-skims-past-a-listed-rival.md).
[The map of tests](../test/promises/tests.md) lists those that have tests and no scenario, such as 56 to 58, 61 and 63 to 67.
No number says that a program which follows the documents of e74b3cf8 keeps working.

## The reviews

**The withheld word.** Six tests of "repair waits for hosts" went with that mechanism. `TestAHostIsKeptFromResendingOnlyWhileRepairHasNotFailed` and `TestAServerThatIsFarBehindGivesNoWordUntilItHasRepairedAStream` test both sides of the new rule.
The first fails when we let a failed repair keep the word back. Neither tests the word that is withheld while offers queue.

**`TestRepairFillsWhatLinksHaveToSpareAndNoMore` was loosened,** in the commit that changed the pacing. Its queue may be 45 or 108 ms, where it was 30, and it has two more seconds.
In one run, two of its first five cases missed the first limits, with queues of 33 and 34 ms. It still holds promise 64, which forbids seconds. We did not take that back, since the product would fail.

**`TestUnsavedEpochsAreAskedForFourAtATime`** went from 180 to 185 s of a simulated clock, and the rebuild takes 182. One more try costs ten, so it is as sharp as before.

**`TestFourHoldersSufficeInAnyCompany`** left out the mixtures that failed. Those were [a real fault](bugs/holder-that-loses-connections.md), which has since been fixed.

**`TestRelaysThatDeliverToSevenCannotKeepTheOthersUnsettled`** went from 20 s to three minutes. The first was shorter than a probation, so no server could pass. The second is twice what the judge allows, and is now demanded under load, with no mark.

**A relay's trials** were only read. A place is given back on every path, the lists are bounded, and a false host cannot pass with another's checkpoint. After a relay's restart all of a registrar's hosts are on trial together, which we did not try at scale.

**The hosts' copies and window** were only read too. Neither decides what counts as saved. A full window of 16 MiB takes 40 MiB at a relay, so one with less than about 1.6 GiB turns some of the loudest host's offers away.

**The round of 30 s costs a small cluster time.** In the new scenario `deaf-relays`, both relays reach no server, and the hosts' first call meets an outage. They saved again up to 28.6 s after the quorum was back.
The judge allows 30 s, and R45 two rounds, so a starved machine can fail that scenario.
