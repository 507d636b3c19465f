# Many hosts at once

**Part.** Rebuilding.

**Subject.** Rebuilding a thousand hosts side by side: memory, doubt, syncs, and the audit that skims.

**Status.** Stands.

Figures in seconds of CPU or in MiB are single runs on a 32-core machine that also ran the ten servers, and that other work kept at a load of 100 to 150.
Wall times from there say little. Figures "on the test's clock" are exact, and count only waiting.

The rules for waiting have [changed since](one-allowance.md), and so has [the sharing of memory](filling-eight-cores.md).

## The problem

`rebuild --all` did 27 hosts a second. It worked on eight at a time, asked each server three questions about each, synced each host's files, and forgot
after each host what it had learned. With three liars and three servers down it waited 20 s for every one.

## One job for each host, still

- *Rewrite the gathering in stages over hundreds of hosts:* all statements, then all outlines, then all shares. That fills questions best. But the rules for
  lives, windows, rivals and liars would exist twice, or the plain case would get a fast path from which liars could push every host. Not built.
- **Keep the job of one host as it is, run 1,024, and let the [fetcher](parts.md) pack what they ask.** Nothing about what is believed has changed.

A part lingers 0.2 ms for each other job that is asking, up to 100 ms, so one host alone never waits. With a fixed time, the number of questions
followed the speed of the machine: 30 to 48 for each server about 2,000 hosts. The time is now renewed while other parts keep coming, and the same test counted 18 to 30.

## Memory

An even share of 1,024 is 190 KiB, which no ordinary epoch fits into, so every host would have queued for one of a few loans.

- *Reserve for each chunk from one pool.* A job holds one chunk while it waits for the next, so jobs could wait for each other in a circle. Not built.
- *Size the share by the host's outlines.* That is exact, but the outlines grow old while the job waits, and later lives are not in them. Not built.
- **Size it by the statements:** the epochs that four servers claim, times what an epoch has lately weighed. The job holds nothing while it waits. About 1,000
  small hosts run at once, or 24 large ones. A wrong guess is made up from a spare 48 MiB, and then by the loans.

Two things lay outside the accounts, and would have grown with the jobs. A liar's statement can have 2 MB, so large ones now come out of 16 MiB for each
server. And a finished host's output could wait for the disk without any bound, so a job now keeps its share until that is written.

## What is held against a server

A liar that answers truly, each time just before the patience ends, cannot be told from a slow honest server. One host can afford to wait, and a fleet cannot.
So this is a trade, and it errs towards waiting. An answer is overdue only a second after three times the fourth answer's time, a server has 20 s of that for
the run, and one host can use up only half. All that follows is the doubt that there was before, which loses no entry.

| 200 hosts, four at a time, three liars and three down; on the test's clock | before | after |
|---|---|---|
| silent | 500 s | 21 s |
| silent, except to the question that takes no work | 500 s | 31 s |
| true, after 9 s | 900 s | 31 s |
| list more than there is, and take 9 s to show it | 450 s | 27 s |
| list epochs that do not exist | 900 s | 29 s |
| claim 200 lives, and take 1 s for each answer | 350 s | 52 s |

Of those, 20 to 45 s are spent once. The rest is 0.1 s for each step of each turn, which a doubted server gets so that an honest one still counts.
The price is in the third and fourth rows: those hosts used to come out complete, and are now incomplete.

With real processes, 2,000 small hosts and three servers down, the whole round took 53 s against three `slow` liars and 55 s against three `mixed`,
the census and the second try included. With ten honest servers it took 8 s.

A restart is the other way in which one event could spoil many hosts: while a fourth server is away, thousands finish as incomplete. So the round tries
those again at its end, in growing groups, and stops at the first group of which most stay so.

## Syncs

Each host cost three syncs. One `syncfs` then covered all hosts that were written while the last one ran, but that [waited for other programs](bugs/fleets-rebuild-waits-for-other-writers.md).
Now the files of many hosts are synced side by side, and then renamed into place. No job waits for it.
Not syncing at all would have been safe for a resumed round, which checks hashes, but not for someone who reads `hosts/` after a crash.

## What it costs

| | CPU s: the command | the servers | peak MiB | questions to each server |
|---|---|---|---|---|
| 500 hosts of 6,500 random entries, three `mixed` liars, `GOMAXPROCS=8` | 30 | 14 | 560 | 330 to 1,440 |
| 2,000 hosts of 20 entries | 9 | 4 | 351 | 40 to 57 |
| 40,000 hosts of 4 entries, three `mixed` liars: all intact, in 45 s | 155 | 122 | 779 | 299 to 382 |
| 100 stolen hosts and three `overflow` liars, with evidence | | | 861 | |

In a profile of the first row's data, proving took 31% of the time, JSON 24%, writing 18% and hashing the output 7%. At 108,000 entries a CPU second, eight
cores would give 0.87M a second (extrapolated), and the target is 1.5M. A large host's shares are asked for in questions of their own, so only small hosts get to fifty a question.

## The audit that skims

An audit reads only the checkpoint of an epoch if seven servers outline it alike, as one closed span inside the period, and the next checkpoint names its
end. Otherwise it reads the headers, as before. It waits a moment for more outlines first, so three liars who answer early cannot force that.

The outline as it was would have hidden three things that the audit reports: a note of trouble, a clock that steps back, and a batch after a close. So a span now
has one bit for them, which servers work out as they join spans. `TestAnAuditFindsWhatOnlyHeadersShow` has such cases.

The 7,200 epochs of `swlab history --days 5 --entries 1000000` took 1.5 s of the command's CPU and 0.45 s of the servers', which is 0.27 ms an epoch, and 2.6 s in all with
three `mixed` liars. Extrapolated to the fleet's 5.2 billion epochs, that is 390 core-hours, where [the headers](fleet-tools.md#what-90-days-would-cost-an-extrapolation) took 14,000. Those epochs were
small and the caches warm. That a skimmed epoch costs the same at any size is reasoned, not measured.

## Wrong guesses

- We took liars' time to be counted once each kind of waiting was. A liar that claims a distant last epoch, and answers each empty page just in time, was
  charged for one second in seven: 225 s at two hosts at a time. Such pages are now charged to those who claim them.
- We expected the proving to dominate. Three quarters of all allocation was each host's writer growing its own buffers. Sharing them took the peak from 783 to 560 MiB.
- The first test of a slow link had so few entries that they made one chunk, and so never had many answers share the link.
