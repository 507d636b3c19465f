# Following hosts live

**Part.** Rebuilding.

**Subject.** How `tail` reads inside an open epoch, why its cursor skips nothing, and what it costs beside a scan.

**Status.** Stands.

## The problem, and how we knew

A user made a feed of four adjoining searches, and got 47,275 repeats in 444,917 lines, and no findings. Each such search also reads at least one epoch before its window.
The goal was a line within a second for one host, and 2,000 hosts at 100,000 entries a second within 10 s, for 1.5 times a scan's processor time.

**The roofline** is the scan: 5.2 µs an entry on this machine, or 260 µs for each host and second. A look at a host costs one signature and fourteen small answers, about 100 µs.
So looks at 2,000 hosts may come about once a second, and we take one in two.

## The invariant

**Every entry before a life's mark has been delivered, or has been named by a finding that no later rebuild can take back.** [R55](../docs/protocol/rebuilding.md#r55-a-follower-passes-no-hole-that-may-fill) has the argument.

## The options

| Question | Chosen | The others |
|---|---|---|
| How is an open epoch read? | Only the batches after the mark, with the epoch's secret kept. They go into the same fold. | A rebuild from the mark at each look reads 1.5 epochs: 45 scans at a look in two seconds. A judge of its own would have missed notes, stops and rewritten logs, or copied their rules. |
| What about holes, cuts, rivals and unmarked epochs? | The quick way takes only an unbroken, agreed chain. Anything else gets an ordinary rebuild, which stops telling at a hole that may fill. | Teaching the quick way to deny needs seven servers, and all of `gather`'s waiting. |
| When is there something new? | The fourth highest claim, from ten loops that never wait for each other | Seven answers and a grace, as in `watch`, lets three slow liars delay every look. Fetching blindly lets them hide a line, since four empty answers show nothing. |
| Where does "now" begin? | At a time, for the lives of the first census. Any later life is read whole. | At the census's signed ends: one liar could show a header that was never agreed, and the numbers below it would be skipped. By time for all: a new host with a slow clock would lose its first lines. |
| An epoch outside the grant | It is named, and passed | To wait lets a thief end the feed with one backdated checkpoint. |
| A cursor for other hosts | It is refused | Its census says nothing of them, so they would be read from their first day, or skipped. |

## The numbers

These are 2,000 hosts at 100,000 entries a second, for 100 s, on 16 cores that other work shared. A scan of the same entries took 52 and 59 processor seconds.

| | First version: each life begins by a rebuild | A life begins at one checkpoint |
|---|---|---|
| Processor seconds, when following from the start | not measured | 70 with JSON, 74 with a pattern (1.2 and 1.25 scans) |
| Joining a running fleet: until it had caught up | 35 s, joining after 26 s | 18 s, joining after 50 s |
| Processor seconds until then | 55, for 3.4M entries | 21, for 1.5M |

With three `mixed` liars, on a machine so busy that saves had a p99 of 979 ms, it was 2.1 s behind (at most 8.3), for 1.5 times a scan without liars. A tail that joined
halfway was up to 22 s behind. [The performance page](../docs/performance.md#following-a-fleet) has three runs on a machine of their own.

**What is left** is that start. It could skip the batches before the mark, but would then lack the epoch's bookmarks and receipts. We did not build that.

## Wrong guesses

- **We thought that one rebuild for each life at the start would not matter.** It was the worst gap. A running host's ends are always in dispute, so each rebuild checks several signed ends, and the signed
  census did the same again. `Follower.Anchor` and a census of names took the place of both. A start still reads half an epoch of each life on average, since the fold needs its bookmarks, uptimes and receipts.
- **The seeded comparison passed with the rule against holes switched off.** With ten full copies, liars and outages leave all of a batch or none. It now makes the three liars necessary for four shares, and each of three seeds fails without the rule.
- **We thought that a hole before the mark could not matter.** One of 30 seeds lost a `stopped` finding. The hole began before the mark and had the stop, which has no number, so a rebuild from the mark's number
  did not name it. Such a hole now counts as a broken link at the mark (`TestATailPassesNoStopInAHoleThatBeginsBeforeItsMark`).
- **A resumed tail took no census.** An independent tester had a new life purged, or cut whole, while the tail was down. No server claimed an end of it, so nothing named it. Each start now lists the lives.
- **A status of 413 halved the bodies for good.** An independent tester's receiver, which refused 7% at random, had 1,742 of 55,000 lines at the end. The size now grows again.
- An opener kept every batch key of its epoch, up to 24 KB for each life. It now forgets those behind the mark. A life takes about 18 KB.
