# One sweep: catching up with 40,000 hosts

**Part.** Keeping.

**Subject.** Catching up with 40,000 hosts: one sweep, and two words for a stream.

**Status.** Stands.

## The problem, and how we knew

With 2,000 hosts a server caught up in seconds. With 40,000, one that had been away for 10 s was still behind two minutes later, and
`workloads/many-hosts.json` took 60 to 67 s for an absence of 6. Reading the code gave four causes.

| Cause | |
|---|---|
| 64 streams were worked on at a time, each with questions of its own | Each stream cost two round trips and a commit, during which its place was taken. |
| While any host was resending, all of repair went at 50 turns a second, for up to a minute | That is about the 60 s above. Hosts that were gone waited for those that were there. |
| Three failed turns put a stream into a queue with four places | A second fault fails streams by the thousand. |
| Comparing was charged to the pacer by the wall clock, waits for commits included | The busier the machine, the more repair was thought to have used. |

The state of a stream also had five names and eight counters and flags, and nobody could say what they guaranteed.

## What was built

A stream is *behind*, or *unsettled*, or both, and nothing else. The sweep has 2,048 visits under way, and the fetcher packs their parts.
The invariant and its proof are at the top of `catchup/sweep.go`. Its point is that only a comparison settles a stream. All that is said of
tries and failures decides only when a server calls itself ready, and neither R16 nor the operator's margin depends on that.

Paging through one stream, oldest first and halving to find a fork, is as it was. It is what keeps 90 days from being read to find one hole.

| Question | Options | Choice |
|---|---|---|
| A peer lists the same fragments each time | Remember *false alarms*, look again each minute, and hide that from the status. Or keep what was cleared for as long as that peer's stretch is the same. | The second. A stretch's tip commits to its content, so it can be proved, and it needs no exception for the frontier. |
| A late peer may be the fourth holder | Join its claim to the work under way, and undo the failures. Or begin again. | Begin again. It happens once for each peer, and what was fetched is not fetched twice. |
| Resending costs a quarter of repair | Slow all of repair while any host resends. Or leave each stream to its own host. | Each stream, and only if the server lacks a million entries, since less is repaired before a host would have noticed. A host earns time by what it fills, so a thief holds up only its own stream. |
| Memory for answers | Wait for room in the middle of an answer, as before. Or reserve it first, and cut short what outgrows it. | Reserve it. Waiting would hold up the hundreds of parts that share the question. |
| Which repair is a refill | By the peers' dates. By the stream's being unsettled. Or the first pass of a round. | The first pass. Dates bring clocks in, and a thief can keep its stream unsettled for ever. |

## Figures

All are single runs on one machine of 32 cores that others were using, at a load average of 80 to 150. The counts can be trusted and the CPU times
roughly. The wall times say little: the load generator itself ran up to 8 s late.

| | Before | After |
|---|---|---|
| `many-hosts.json`, `catch_up_s` | 52 (the load was not noted) | 21 to 26, in four runs; the limit of 10 is **not shown** |
| The same, CPU seconds of all servers | 907 | 353 to 443 |
| An empty disk, 40,000 hosts of 30 entries: wall time, s | 29 | 10 to 19 |
| The same, CPU seconds of that server; of its peers | 113; 105 | 100; 37 |
| The same, questions of parts to each peer | not counted | 88 to 240 |
| An empty disk, 1,000 hosts of 3,500 entries, 8 cores: wall time, s | 4.2 | 2.3 |
| The same, CPU seconds of that server; of its peers | 13.0; 8.1 | 13.8; 4.7 |

Those runs had the emitter from before the relays. Two more with the new one, at a load of 95 to 125, took 36 and 26 s, and 593 and 730 CPU seconds.
Their p99 was 13.1 and 7.5 s while the servers caught up, against 5.8 and 2.8 s before the fault. We do not know how much of that is the sweep's.

At a load of 40, one server was away for 25 s under 1,000 hosts and 50,000 entries a second. It was level after 2.9 s, and had repaired 1,246,000 entries.
The p99 meanwhile was 258 ms against 94 before, which **misses** the limit of 1.25 times. Next to nothing was left to the hosts, so that rule has only its unit test.

In `many-hosts.json` the visits now wait for the server's own pacer, which gives way while commits are slow (R17), as they are on such a machine.
On the empty disk with small hosts, 43% of the time goes to checking checkpoints, since the first of each host has nine signatures.
An epoch of 3,000 entries is too large to share a question, so a refill of those still asks once for each epoch, 24 at a time of each peer.

`behind_entries` was compared each second with what the server went on to repair. In the last run of `many-hosts.json` it was within a fifth until four fifths
were repaired. After that it was up to 18,000 entries too high, and we did not find out whether hosts had resent those. The time to go is that count over the rate of the last
two seconds. It said 9 s when 16 were left, because the first hosts were the largest, and a small one costs nearly as much. So it is **not** within a fifth there.
On the empty disk it was two thirds too high in the first second, while the first 2,048 visits had stored their entries and not yet ended.

## Wrong guesses

- *What a visit has filled is off the count.* The first 2,048 visits began with four lists. The other five had been compared before the fetch, and
  arrived after it, so those streams counted as behind until their next visit, at the back of a queue of 40,000. They were the largest hosts: with
  54,000 entries to go, the server said 535,000. Such a stream now goes to the front.
- *A linger is enough to fill questions.* Only while the server is fast. Under the race detector visits ended one by one, the next began one by one, and
  a peer got 54 questions for 2,500 hosts. Visits now begin in waves of 512.
- *After one page has failed, the others need only one try.* `TestAThiefCannotBuryWhatWasSaved` then failed on a starved machine: the server said that it was
  behind in nothing, and lacked an epoch above the junk. Reading gave two ways, and the run does not show which it was. A page after junk got a single try even if
  it had only timed out; and a pause began a new round, whose count began at zero. Both are mended, and each has a test.
- *A failure that all who were asked have confirmed shows junk.* Not if two of the four holders were away at the time. Junk now counts as such only while every
  peer that puts the stream in doubt was in the pass that found it.

## Tuning it

Profiles of a returning server and dumps of its goroutines showed four things.

| Found | Done |
|---|---|
| Visits stood in line for the pacer, five times each. On a busy server its rate is an eighth of a core, which is under 150,000 entries a second. | A server that is not ready keeps a sixth of its cores. No caller can get that rate, since nobody can keep a server unready. Small sums are saved up. |
| A fetch was paid for before it was asked, so hundreds of answers were decoded at once. | It is paid for just before the decoding, by the bytes that came. |
| The one goroutine that owns the sweep took a third of a core, much of it sorting sets of a single range. | Those take no sorting and no memory. A tick looks at all streams only after a list. |
| A checkpoint that the server held was opened again, and each header was hashed once for each peer. | Neither is. |

`many-hosts.json` on a quiet machine of 32 cores, three runs of each, in turn. "Before" is bcdc59b. "After" has the changes of 8316aba on top of that,
and not the cheaper resuming of streams that came between the two.

| | Before | After |
|---|---|---|
| `catch_up_s` | 29.7, 26.1, 25.2 | 18.4, 18.5, 18.7: **missed** |
| p99 before the fault, s | 3.3, 3.2, 12.3 | 16.2, 8.8, 14.5 |
| p99 while catching up, s | 15.9, 8.6, 14.1 | 19.1, 18.1, 21.5 |
| CPU seconds of all servers | 769, 784, 670 | 741, 711, 756 |

We had taken the earlier figures for the fault of a crowded machine. But this workload saturates 32 cores by itself, from its first second, since ten servers each check the
nine signatures of 40,000 first checkpoints. So those p99s say nothing of repair, and we cannot explain why the ones before the fault were worse in the second column.
A returning server spent 1.7 ms on each host, live writes included, and no one thing was a fifth of that but the checkpoints that its hosts offered again.

With long runs of batches it is different. One server on 8 cores, with idle peers on a crowded machine, repaired 3.0 million entries of 2,000 hosts in 3.1 s from its start,
for 3.3 µs of CPU each. Before, that took 4.6 and 14 s, for 3.5 and 4.0 µs. These are single runs at different loads. A quarter of the time is hashing all ten shares, which R15 asks for.
`go test ./internal/server -run '^$' -bench Repair` has both kinds of fleet.

**The time to go** now counts a stream as 120 entries more, and forgets the slow start. **`behind_entries`** leaves out what running visits have stored. In one run of `many-hosts.json`
on a crowded machine, the count was within 7% of what was then repaired at every look but the last, a second before the end. The time to go was within a fifth in 10 of 12 looks. Its first was 28.9 s, with 12.6 left.

**The sixth of the cores was taken out again.** It is in 8316aba, and bee687f let it give way to a full link. But live writes paid for it. These are three runs of `peak.json` in turn, on a quiet machine,
of a0b513d and of the same with that floor lowered to the ordinary one.

| | With the sixth | Without |
|---|---|---|
| p99, ms | 408, 179, 196 | 133, 161, 150 |
| While three servers catch up | 545, 255, 291 | 197, 215, 217 |
| Flushed entries | 334, 126, 136 | 81, 107, 99 |
| `catch_up_s` | 8.3, 6.3, 7.0 | 5.6, 9.9, 6.8 |

The time to saved is the main job, so it went, and `many-hosts.json` may have given back some of the gain above. The second column is still worse than a815284, with 99 to 112 ms,
and we have not found the rest of the cause.

Not built:

- *Fetching from the lists alone, without outlines.* It would save nine of the thirteen parts of a quiet host. But the outlines carry the dates that cuts depend on (R33).
- *Not checking a new checkpoint on which four peers agree.* One of them is honest, and has. But a server takes all that it has stored for verified, and we want that to be true
  whatever its peers do.

Still open: quiet hosts are repaired at only 3,000 to 4,000 a second even where cores are free, and most visits are then waiting for answers. A linger of 30 ms in place of 200 gave
4,000 and 4,100 hosts a second against 3,360, and twice the visits on top of that gave 4,560 and 2,020. The machine was too crowded to trust that, so neither was kept.

## R16 and R24 in detail

[The protocol](../docs/protocol/catching-up.md) has the rules and their reasons. These are the details that it leaves out.

Hosts resend small gaps (R31), and a server repairs all else from its peers. While it is far behind, it gives a host no word until repair has filled that host's stream or has failed at it, so the host resends nothing.

Servers compare **stretches**. A stretch sums up consecutive epochs of one stream. Each checkpoint names the end of the epoch before, so a stream without a hole is
one stretch of about a hundred bytes, however old it is. Every server reads every peer's list of stretches each second in a small cluster. With 40,000 hosts it reads them in turn, each every 30 s.

An epoch that a peer's stretches show, and the server's own do not account for, is **in doubt**. Where four peers put one epoch in doubt, the server asks for their
**outlines**, which say what is held of a single epoch, and fetches the difference. So three liars alone can cause no fetch.

Repair moves only ciphertext and checkpoints, so a liar gains nothing by posing as a server that is behind. A server takes only epochs whose key share it can open.
Unmarked epochs need more checks.

A record may have been agreed with a vote that the server has lost. Four sound peers then have the vote or the record. So on probation:

- It reads each peer's open votes before that peer's stretches, and asks all peers about each that it lacks. The peers' lists take turns, and one counts only once all its votes have been asked about.
- It copies a vote that four peers have alike, as a vote or as a record, even beside a rival vote. It rules out one that six deny.
- Only an explicit answer denies. A peer says "unknown" if it cannot look, awaits an object, or has cut or purged the position.
- Any other vote is undecided. If four peers could have it, its life is unsettled, and `status` names the peers that have not answered.
- It copies the vote for a record that four peers serve alike and that cannot be rebuilt, lowest first, while the life has room (R9). If more remain, it casts no vote in that life, and the life is unsettled, until it holds them, they are cut, or the life is revoked.

A ready server that counts no stream as unsettled holds all that was saved before its peers' lists were asked for. It says how old those are, and
`status --wait` succeeds only once all ten say so of lists that are newer than the command. The proofs are in `sweep.go` and `margin.go` of `internal/protocol/catchup`.

**A thief must not keep servers unready.** He can leave any number of batches that nobody can rebuild, but only after all that the true host has saved.

- So a stream is fetched oldest first. A long refill begins with the newest epochs, since the oldest expire meanwhile, but only until one fails or the disk is short of room.
- The server has **tried and failed** once every list is in or overdue, and an epoch keeps failing with all peers that put it in doubt.
  The same goes for a stream that is held back for want of disk (R27), or that only absent peers could supply. The server is then ready, counts those epochs as unrepaired, and tries them again.
- Only a comparison settles a stream. The one exception is **junk**: all nine peers are heard, every holder has served all that it lists, and what is left fails the checks. A saved batch never does.
- A hole that appears after the comparison is of something that the server never acknowledged, so the server stays ready. Otherwise a stolen host could keep six unready by writing only to the other four.

**No answer vouches for more than the server knows.**

- Its statements about a host say "catching up" while a stream of that host is behind or unsettled, unless all that is lacking is junk.
- A server may find a loss while a rebuild runs. So a rebuild's questions name the state that it assumes, an answer says so if the server's is lower, and the rebuild counts it by the lower.
- A comparison shows only what the indexes claim. So a server tells `status` that it is catching up while it has **unverified** bytes:
  files that were copied or changed and not read since, or objects in a remote store that does not answer. Those cannot make it deny anything, so its statements are not affected.
- A lost disk or a missing remote object may yet come back, so the server **awaits** what it had until that is repaired. An answer about those epochs says "starting". So does a statement or a list of hosts, if they may have entries of its window, its start, or an end that it gives.
  Those do not count among the seven of R18, and all others do. It consents to no cut of that life (R33), and counts a stream as unsettled.
  It stops waiting if seven peers are ready for the host and have nothing at those positions, since that was never saved.
- Its list also gives the stretches that it awaits, or says that it cannot. Its peers count those towards the four that could hold something, for the margin alone.
  It repairs first the epochs that its surviving indexes name, so nobody has to compare those in between.
