# A slow save can make a running host `incomplete` while three servers are out

Limit. [The limits](../../docs/limits.md#what-cannot-be-told-apart) state it, and its test demands the answer that is true of both histories.

**Effect.** While servers are out, an audit or a rebuild can call a running host's newest entries `unavailable`, if some servers store them over ten seconds later than others. Those entries were not yet confirmed, and nothing is lost. Run it again.

**Breaks.** 21, 27.

**Shown by.** `TestASlowSaveMakesNoRunningHostIncomplete`.

**How it showed.** In the scenario `holes` of `make promises`, with seed 93105, at 6c556f1a, one audit of 53 said so of the entries 11241 to 11256 of the host `pipe`. All 318 rebuilds were right.
We deleted the record by mistake before we had read it. So the cause below is shown on a simulated clock, and only inferred for that audit.

**Cause.** With three servers out, one holder is enough for a batch to be [awaited](unsaved-batch-is-incomplete.md), and every batch is in that state for a moment.
A rebuild gave it 250 ms, or what was left of [one second that all hosts of a run share](running-host-incomplete-after-a-kill.md). On a starved machine the other servers can take longer.
An audit meets this more often than a rebuild, since it reads five hosts, and one of them can use up the second.

**Fix.** Such a hole is now watched until it is filled, for up to the patience. All hosts of a run share that wait, and another can begin a minute later.

**Cost.** While a server is out, a dead host's unsaved batch holds a run up for 10 s, where it took one.

**What was tried.** None of this repeated it with real processes, at 12ec4e76:

- The same seed held, with 25 audits. Entry 11241 was sealed while three servers were slow and both relays dropped batches, six seconds after `pipe` had been killed.
- A schedule with only those faults, and with three servers dead in every other round, held with 234 audits.
- With three servers dead, we delayed one server's links to four others by 0.5 and 1.5 s. The five audits were right, but four of them took 15 to 18 s, where they had taken 2. We did not trace that.
  At 3 s the one audit called the tails of all five hosts `unavailable`, but fewer than seven servers were then ready.

**No wait is long enough.** A rebuild hears nothing from the host, so a slow save looks like [a frozen host's](frozen-tail-is-incomplete.md). For any wait, one server shows the batch throughout, six deny it, and three are silent, in both of these:

1. Three servers are down, nobody lies, and six will store the batch a moment after the wait. Promise 21 allows `incomplete` only for a host that is dead, frozen or cut off, and this one is merely slow.
2. The batch was saved on the one, on the three that have crashed since, and on three liars. A confirmed entry is missing, and will come when the three are back, so there must be a finding (promises 3 and 18). The verdict must then be `incomplete` if `open` is taken to mean that all confirmed entries came.

Every command must end (promise 43), so there is always such a wait.

**The judge** allows an audit an `incomplete` tail only among liars, since an audit's report lists no servers. So it is stricter there than promise 21.

**Found by** the promise check.

**An independent tester checked the argument,** by reading. The histories are alike. But the promises force only a finding, and promise 60 has holes that are merely named. So it is sound only with that meaning of `open`, which this entry had left unsaid.
