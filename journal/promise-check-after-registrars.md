# The promise check after registrars and paced repair

**Part.** Doubting.

**Status.** Record.

Relays now echo in runs, repair is paced, busy logs are rewritten from memory, and registrars enroll and retire hosts. A model that wrote none of that followed the guide, and then ran the promise check with new seeds and scenarios.

**No entry was lost, and none was false.** Repair had become more than fifteen times slower under a light load, which is fixed. [A search can withhold matches](bugs/search-withholds-after-a-fast-clock.md), which is open.

## The guide

Steps 2 to 10 of the guide worked at the first try, at 9468149b, from the .deb unpacked in a folder. Hosts were added, reinstalled, restored and retired while the authority's folder was away, some with three servers down.
Each unit's `ExecStart` was run by hand, as root and with other paths. So the package managers, systemd, the units' users and sandboxes, the backups and the weekly expiry were not tried.
Two messages misled: `install` called a registrar an investigator, and the guide's `curl` printed an error before it succeeded in silence.

## The runs

Two ran at a time, at a low priority, on a machine whose load was between 35 and 135. The data lay in memory, so a sync cost nothing. `power-cuts` had its file systems there too.

| Scenario | Seed | Commit | Confirmed | Rebuilds | Outcome |
|---|---|---|---|---|---|
| `relays-hung` | 93101 | cefa06f7 | 19,271 | 183 | held |
| `power-cuts` | 93102 | cefa06f7 | 10,077 | 186 | held |
| `registrars` | 93201 | cefa06f7 | 83,506 | 598 | 121 and 122, by the judge's fault |
| `stolen-registrar` | 93202 | cefa06f7 | 185,855 | 637 | **42: slow repair** |
| `upgrade` | 93203 | cefa06f7 | 90,675 | 445 | held |
| `busy-relays` | 93204 | ce2d2493 | 129,593 | 617 | **42: slow repair** |
| `dark-hosts` | 93205 | ce2d2493 | 32,329 | 328 | held |
| `expiry` | 93103 | ce2d2493 | 49,631 | 404 | 80, by the judge's fault |
| `refills` | 93104 | 7b6c912c | 65,174 | 317 | held |
| `stolen-registrar` | 93202 | 7b6c912c | 88,506 | 517 | 121 and 122, by the judge's fault |
| `busy-relays` | 93204 | 7b6c912c | 62,499 | 409 | held |
| `clocks` | 93107 | 7b6c912c | 40,306 | 330 | **80: the open bug,** and ten times by the judge's fault |
| `frozen` | 93109 | 00bc1497 | 16,796 | 336 | held |
| `liars` | 93106 | 00bc1497 | 28,325 | 209 | held |
| `registrars` | 93207 | 6c556f1a | 52,995 | 596 | held |
| `holes` | 93105 | 6c556f1a | 19,379 | 318 | **21 and 27: [one audit](bugs/audit-incomplete-among-holes.md), not explained** |

A first run of `refills`, with seed 93104 at ce2d2493, was stopped for lack of time after six minutes, and was not judged.

A script that is not in the repository sent 2.4 GB in 4,547,735 entries from six hosts through two relays, with no proxy, at cefa06f7. Servers were killed, also in the middle of their repair, one was wiped, and relays and a host were killed.
Every entry came back from each of three sets of four servers, which together were all ten. Segments reached 62 MiB, so we infer that some logs were rewritten from memory. Nothing outside a server shows that.
A second run, of 4,612,074 entries at 6c556f1a, held too.

The self-test, which plays `outage`, saw all 26 planted faults with seed 93130 at 00bc1497. Five of them are new.

## Slow repair

Three servers were away for 45 s under about a thousand entries a second. At 73d2b7d9 they were ready 6 s after their return, and at ce2d2493 not after 90 s. Each was run once, side by side.
The pacing took the proxy's jitter for a full link. After 3f80a2d0, the two scenarios that had broken promise 42 waited 28 s at most, which is the usual probation.

## What the judge now does

It derives `absent` and `retired` from the starts, confirmations and registrar's commands in its own record. It demands them where no other answer is true, and refuses them elsewhere. It also holds each look of `watch` against the record.

It was wrong, or out of date, in these ways:

- A retirement's date is in whole seconds, so it can lie before the command.
- A search without `--until` states an end of its own, and a host that began after it is rightly absent.
- `expiry` sets the servers back by weeks, so its cuts are dated before every window. A search then has the blind spot `clock`, and rightly no `expired`.
- A search with `--until` lacked the allowances that a rebuild has for a wrong clock (R23). It may also leave out a named entry that was truly sent after its end.
- It changed the audits in the record, so a kept record always broke promise 27 when it was judged again.
- It allowed an `incomplete` unsaved tail only of a dead host among liars.

The last is [a true limit](bugs/frozen-tail-is-incomplete.md). With a silent server, both histories are within the margin. With one that has lost its disk, the second has four faults, so the limit follows from promise 38 alone: such a server's denial must not count.
Agreement does not tell them apart, since liars can play servers that voted and never stored. The judge allows it only beyond the last confirmed entry, and only if a server lied, or had a fault and is not ready in the report.

## What was not run

- These scenarios, since a run took four to twelve minutes: `random`, `crashes`, `disks`, `quorum`, `restart-all`, `flapping`, `crowd`, `last-four`, `slow-seventh`, `dead-host`, `slow-liars`, `thief`, `lives`, `flood`, `stolen-cuts`, `stolen-purge`, `full-disks`, `remote`, `sites`, `many-disks`.
- The authority's confirmation of a retirement, `stop`, a registrar's daily rate, and a thief who forges messages. This thief has only the product's commands and the lab's liars.
- A watcher that keeps running, under faults, and its state `quiet`.
- Relays overloaded by volume. `busy-relays` narrows their links instead, under 35 hosts.
- The new scenarios ran once or twice each, and not 30 times.
