# Thirty stolen hosts may write as much as a whole fleet

Fixed. A restart no longer shortens the two days that thirty stolen hosts leave.

**What it did.** With the default allowance, thirty stolen hosts can nearly fill every disk. That leaves two days to revoke them, but left only hours if the servers were restarted meanwhile.

**Evidence.** This page once said, by arithmetic, that a few stolen hosts fill every disk. That left out R27, which holds back those who have written most.
The test plays the servers' accounts on a made-up clock, with a hundred equal honest hosts that have filled 70% of a disk in 90 days. No real disk was filled.
These are the hours from the alert at 15% free until an honest host is held back. A loud one would be held back sooner.

| Stolen hosts | 1 TB | 1 TB, restarted an hour after the alert | 16 TB | 16 TB, restarted |
|---|---|---|---|---|
| 3 | 143 | 96 | 135 | 120 |
| 5 | 118 | 64 | 114 | 95 |
| 10 | 90 | 26 | 89 | 66 |
| 30 | 52 | 4 | 52 | 25 |
| 100 | 18 | 1 | 18 | 3 |

**What was tried.** A restart forgot what each life has written. Scaling the counts up by how little of a day the server has seen made the 4 hours 17.
It was left out: that is still too few, and after each restart it would hold back honest bursts up to 32 times as small.
Two budgets were weighed by arithmetic. One for each host, of the disk divided by the retention, slows an honest import on an empty disk, and lets thirty thieves take two thirds at once.
One for all hosts together slows an honest fleet that has three days of room and an expiry tomorrow.

**Fix.** A server writes the counts of its 4,096 loudest lives into `loudest-lives`, each minute and when it stops, and charges them again at its start. A restart then gives the figures of the columns without one.
A crash forgives at most a minute. The counts do not fade while the server is down, so no clock has a say. A new data folder begins at zero, and a hundred stolen hosts still leave only 18 hours.
Working the counts out from the store's indexes would need no file, but would read those of all streams at each start. `TestARestartDoesNotForgiveAFlood` in `internal/server` and `TestStolenHostsLeaveTheOperatorTwoDays` in `internal/budget` show it.

No default can slow thirty stolen hosts and spare thirty busy ones. Where the default lies between the two is our choice.

**How it shows.** The default allowance is 20 MiB a second, so thirty stolen hosts may add as much load as 40,000 honest ones bring, until they are revoked.

**The two histories.** In one, thirty hosts that were quiet come under attack, and honestly log 17 MB a second each. In the other, thieves have their keys, and send as much junk.
The servers get ciphertext of the same sizes at the same times, under the same keys. A rule that slows the second slows the first, and there datagrams are refused that the servers had room for.

**The options.** All were weighed by arithmetic, on the rates of `workloads/fleet.json`.

| Option | What it costs an honest host |
|---|---|
| A default of 9 MiB a second, which the old test would have passed | The loudest host writes 8.5 MB a second. Beyond its burst, an hour's backlog would take nine hours. Sixty thieves would do what thirty did. |
| 1 MiB a second for each, and 128 MiB for all together beyond that | Thirty thieves hold the loudest host to 5 MiB a second, on servers that have room for twice the fleet. |
| Hold back whoever is far above their usual rate | That is the host under attack, whose entries matter most. |

**The honest answer.** A server refuses nobody who is within their allowance while it has room. When its disk cannot keep up, those who bring much wait for each other, and a quiet host does not wait behind them (R26, R27).
The test plays that on a disk of 16 MiB a second: thirty floods took 2.8 s to store, and a quiet host waited for 230 ms at most. Without the shared room in a commit it waited for 2.8 s.
The test's first version passed either way: it began each flood before preparing the next, so they ran one after another.
A full link is [another matter](floods-share-a-full-link.md). An operator who knows the fleet does tell the histories apart, with `allowance set`.

**Test.** `TestThirtyLoudHostsLoseNothingAndDoNotHoldUpAQuietOne` in `internal/server`. It replaces one that only added up thirty allowances.
