# Thirty stolen hosts may write as much as a whole fleet

Open.

**Kind.** Security.

**Effect.** With the default allowance, one stolen host can put 450 GB a day on each server, so a few can fill every disk and stop all writes. Lower it with `allowance set`.

**Breaks.** 14, 40.

**Shown by.** No marked test yet.

**Evidence.** It was only read, and the figures are arithmetic. This page once called it a limit, but the argument below is about rates.
A default budget of bytes for each host and day, sized from the disks, would protect the others without telling a thief from a busy host. It has not been tried.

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
