# A rebuild on a loaded machine could pass its 1 GiB

Fixed.

**How it showed.** With 100 stolen hosts and three `overflow` liars, `rebuild --all` once took 1,031 MiB, on a loaded machine of 32 cores.

**Cause.** We found two. That run left no trace of its collector, and none of ours got as far, so their parts in it are not known.

- Only the collector's limit of 800 MiB kept the bound, and that limit is soft. The run allocates 5 GB, of which 460 to 550 MiB count as in use at the most.
  Answers go on arriving while a thread of the collector waits for a core: the heap grew by 301 MiB during one collection. The runtime's limiter, which gives up the limit to save processor time, came on too.
- The 32 buffers for JSON lines are used in turn, and keep their size. Each large binary entry swelled another one to 7 MiB, for the rest of the run.
  They held 155 MiB, and growing them left 1 GB of garbage.

**Fix.** No frame of a fetch, a listing or a statement is taken in while garbage keeps the runtime's memory above 800 MiB: `internal/budget/brake` has the readers wait for a collection.
The collector's limit is 768 MiB, so that this is rare. Large blocks of entries have three buffers of their own.

These are single runs of that test's first rebuild, with 32 threads on four cores.

| Peak in MiB | Before | After |
|---|---|---|
| Evenly loaded, also on one core or at a low priority (five runs before, one after) | 798 to 806 | 754 |
| Some threads at the lowest priority, beside a busy loop | 863 | 847 |
| The collector never starts by itself | | 862 |

The last row is the brake alone. The 60 MiB above its ceiling are the work on answers that had already come.

**Wrong guesses.** We suspected that the kernel refilled huge pages, but the process was never more than 32 MiB above the runtime's own count. The buffers for liars' frames held at most 83 MiB.
An even load does not show the bug, since it slows the readers as much as the collector.

**Cost.** The collector has 32 MiB less room, and large entries are formatted on three cores at a time. A stop took 0.02 to 1.1 s, which counts against the patience for servers.
There is no brake if `GOMEMLIMIT` is set, nor in other programs that use the package `rebuild`.

**Test.** `TestInputWaitsForACollectorThatIsBehind` in `internal/budget/brake`, `TestLargeEntriesDoNotSwellAllOfTheRoom` in `internal/investigate/export`, and `TestAnswersWaitForTheCollector` in `internal/fetch`.

**Found by** `TestStolenHostsAndLiarsCannotFillARebuildsMemory`.
