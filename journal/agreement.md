# Servers agree before they store

**Part.** The protocol.

**Status.** Stands.

## The problem

A thief who had copied a running host could have his entries rebuilt as valid in place of saved ones. Of twelve such cases, played by offers to ten real servers, nine failed and four
returned his entries. Seven open bugs had one cause: the first writer got each server's receipt, so honest servers could hold rivals. Three liars and one honest holder then made
four shares of a record that was never saved, and a rebuild had to guess which rival was the host's. Each new rule for guessing brought a new bug.

## What was considered

| Option | Outcome |
|---|---|
| More rules for rebuilding | They cannot tell two histories apart that look alike to an investigator. |
| A second round by the host | It doubled the storage. |
| Store at once, and mark as agreed later | It has the same two syncs, and puts a status on every record of the store. |
| Agree after the receipt | Liars withhold their echoes, so a saved record is never agreed, and all the old rules stay. |
| Agree only on checkpoints | It is nearly free. But six of eight cases with rival batches still failed. |
| A certificate that the relay carries | It adds a round trip of 30 ms to every save, and a signed vote can be kept until its disk is gone. |
| One echo for a relay's whole frame | It takes 9 bytes a batch in place of 108, but saved at most 1 µs and no latency, and needs all ten servers to get the same frames. |
| **A synced vote and an echo for each record, in front of the store** | Chosen. The store holds only agreed records, and its format does not change. |

A [model](model.md) of ten servers finds no violation, and finds one if either sync is left out. A review of the first design added what it lacked: [receipts for names and the mark](marked-epochs.md),
bounds on votes and echoes, and checks that count open votes. Without the last, a thief had an epoch of 35 MiB and one of 261 spans agreed, and two enrollments of one life.
[A refill](refilling-votes.md) restores votes.

**The price.** Saving takes seven servers that reach each other. With the link between two sites cut and one server of the third down, two servers sign where nine did. A dying host's last batch that
reaches six servers is gone, where it used to be rebuilt. No cheap fallback was found, since storing without agreement brings the old rules back.

## Choices in building it

- **A vote has every field that a check reads,** about 150 bytes. The first sketch had 64, with eight bytes of the checkpoint's hash, and could not count towards an epoch's size or holes. Shorter hashes would save
  a third, but each needs an argument about a thief who searches for collisions.
- **Before the switch a record is its own vote.** It is echoed after its commit, so the first step of an upgrade writes no second file and adds no latency.
- **Two files take turns.** A rename needs free room and a sync of the folder. A sketch rewrote its file at 32 MiB, which an outage of the fleet exceeds, and then wrote 36 MiB at every sync.
- **Questions are ordinary ones, and not part of the echo link.** They get the budgets and the lab's liars for nothing, and a slow answer holds up no echo.
- **The link is not a question that is renewed.** Each renewal would delay a peer's echoes by a round trip, and with three servers down that is over one batch in a hundred.
- **A waiting offer is charged to its life, and not to its carrier's key.** A few thieves would fill their relay's share, and stop its honest hosts. A life may take an eighth of what is free, which needs no rule for fairness.
- **Room in a commit is taken only on agreement.** Offers that are never agreed would hold all 4 MiB of it.
- **No boxes.** A sketch kept a frame's offers in one buffer of 200 KB. That is too much for a direct host, and one hopeless offer pins the whole. Offers come from pools by size instead. That is probably a good part of
  why this costs more than the sketch's 2 µs.
- **Each peer has its own rings.** The sketch's one ring let a liar push out honest echoes.
- **An offer beyond the 256 votes waits.** Refusing it would put off every backlog. Its patience was first 1 s, and a loaded test showed one hiccup turning thousands of batches into refusals. It is 5 s.

## What went wrong

| Fault | Found by | Cure |
|---|---|---|
| Two servers whose links broke at once redialled each other without a pause. | A test on a simulated clock, which stood still | A least rest |
| Backfill, which needs no vote, could carry a live offer's answer. A server then signed for an unmarked record against its own vote, and a thief's entries came back valid. | Review | One test, `mayAnswer`, before every answer to an offer that has waited |
| A vote that a kill had left unsynced was echoed after the restart. | Review | Loaded votes are written again first. |
| A torn commit left a batch without its checkpoint, and it got a receipt while that waited. | The simulator, one schedule in 200 | No receipt or word without the checkpoint |
| A retired unwrap key still made tickets, so a sound server voted for junk, and was the fourth to refuse the true host. | Review | Such epochs have their signatures checked. |
| Slow reads for a thief's late echoes were charged to the honest peer that asked. | Reading | An allowance of their own |
| Questions were free only if four peers had stored. Offers that reach the servers seconds apart were then agreed at 5,000 a second. | Reading, after 40,000 hosts had overloaded a machine | Any question that decides an offer is free. |
| A start with 700,000 open votes took over 30 s. | The benchmark, after it had collapsed | One look-up for each epoch |
| Three liars who doubled and spoiled every echo filled the one lock of the count. The server spent 6.2 s of 8 in it, 3.4 s of that waiting for memory. | The benchmark | A peer gets only so many unused echoes into its large ring. |

## What it costs

One real server on eight cores of an AMD EPYC, with its store in memory, takes 421,000 shares a second from 40 relays for 8 s. That is the fleet's doubling. Nine scripted peers echo, in sites 30 ms apart.
Builds were timed alternately, three times each:

    GOEXPERIMENT=runtimesecret go test ./test/oneserver -run none -bench 'Server$' -linger 95ms -tick 6ms -for 8s -backlog 1 -cores 0-7

| Build | Load | µs a share | p99, ms | |
|---|---|---|---|---|
| 6645cfae, without agreement | steady | 12.7, 10.8, 11.1 | 3,481, 14, 12 | The first run on a fresh machine fell behind in all three sets. |
| 2167bd26, the first form | steady | 15.6, 16.1, 17.0 | 100, 85, 137 | |
| | three silent, and a stall of 500 ms | 15.3, 15.6, 15.9 | | Recovered in 3.7, 2.8 and 3.5 s |
| | three lying | 16.4, 15.8, 15.1 | 155, 5,192, 11,164 | The last put off 157,000. |
| 9fe1027a, with fewer cache misses | steady | 15.0, 13.9 | 80, 65 | The third set had too little of its machine, and is left out. |
| | three silent, and a stall | 14.3, 14.6 | | Recovered in 2.7 and 2.1 s |
| | three lying | | | All collapsed, and then did not start again in time. |
| **2132ce30** | steady | 16.0, 15.7, 16.2 | 112, 1,176, 146 | |
| | three silent, and a stall | 14.2, 14.2, 14.8 | | Recovered in 3.1, 5.2 and 2.8 s, and put nothing off |
| | three lying | 15.0, 15.8, 15.5 | 6,716, 607, 196 | The first put off 18,000. |

The first row is from the last of the three sets of runs. A stall is over once no share waits longer than 150 ms (`-silent 3 -stall 500ms`). A liar echoes everything twice, with wrong tags (`-lying 3`).
**So agreement adds about 5 µs a share, or two cores, where the aim was one. Eight cores no longer carry the doubling reliably.** The gain of 9fe1027a was within the spread between machines.

Of the latency, 30 ms are distance, which a relay waits for anyway. The sketch recovered from the same stall in 1.0 to 2.5 s, and without push-back and a budget for questions its p99 was 18 to 28 s.

**Left to do.** The doubling takes nearly seven of eight cores, which is beyond the 65% at which a server lengthens the linger. A local profile puts the added time in taking an offer's memory from a pool (0.45 µs), opening its tally (0.5),
making and sending nine echoes (0.5), and the second visit to its stream. One goroutine stores, and one lock counts, so neither scales with cores. Why liars still tip it over at times was not profiled again. Syncs were free and links were loopback, and real ones are not measured.

## R8, R9, R11 and R41 in detail

[The protocol](../docs/protocol/saving.md) has the rules and their reasons. These are the details that it leaves out.

A record that reaches fewer than seven servers is not kept at all.

A server whose echoes are late asks its peers, who answer for a vote whether or not its offer still waits. An echo or an answer counts for 10 s (R36).
A vote ends when its record or a rival is stored, or its epoch is cut or purged. No time ends it. So no two rivals are ever agreed.

A thief can offer many records to six servers, and only then have them agreed. So every check of an offer counts open votes as records, and a batch gets a vote only while its checkpoint is stored or waiting.
With 256 open votes of a life, a server puts off that life's further offers, unless they are backfill. A relay could fill those places with later batches, so the record that directly follows
an epoch's stored beginning gets a vote all the same. Votes that a refill copies count, but are never refused (R16).

A restored authority can give a life's number out twice. A server denies the enrollment that comes second, and four denials stop that host.

An offer that is not secured within 10 s of its sync is put off, and its record stays. So is an offer of a life that has 1,024 waiting to be secured. Backfill gets no receipt, and does not wait.

Saves are reported in order, and only once a batch that carries the checkpoint's own receipts is saved too, so that no old
copy of the host can fork the epoch (R21). The room for those receipts on the host's disk is set aside before the checkpoint is signed.

No server can hold a host up or make its queues grow. One that refuses offers, or shows cluster files that are not new, has to wait in proportion (R26).
A frame that is much larger than the cluster file is read only once four servers have one. It takes four servers to say that a host is over its allowance (R27).
