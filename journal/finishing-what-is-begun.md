# Servers finish what they have begun

**Part.** Saving.

**Subject.** Why an overload of the processors stopped all saves and outlasted its cause, and which of the ways in which waiting caused work are gone.

**Status.** Partly replaced by [room-for-each-host.md](room-for-each-host.md).

## The problem, and how we knew

Ten servers and three relays shared one core with six busy loops, and 300 real emitters wrote by RELP, at uneven rates and with a linger of 5 ms. The load went from 500 entries a second to 4,000.
After 25 s the servers saved under 30 a second. Half a minute after the overload they saved 200, and the backlog still grew.

We sampled the servers from outside, since their own profiles and metrics timed out. A tenth of their time went to offers. Waiting caused work in six ways:

| What waited | The work that it caused | Now |
|---|---|---|
| Votes, echoes and commits, behind the reading of more offers. [The horizon](horizon.md) bounds only what is unread, and a server had 14,000 open votes. | After 3 s no echo counts. Each record took questions to nine peers, was put off, and was sent again. | While pings show a queue, a relay goes beyond its newest saved offer only by 64 and what it has saved in half a second. |
| A host, in its relay's line | It tried further relays, and called the servers. A call passes that line and is saved, so hundreds went direct and filled the servers again. | It stays while four signers say that they are overloaded. A direct host then keeps about a second's offers open. |
| Echoes, in a queue | After 250 ms without a save a server asked. The answers passed the echoes, and so earned more questions, until those were nine tenths of its work in the model. | While the load in force is 254 or more, nothing is asked for 3 s, and nothing that is agreed for 6. |
| A question | The same question again, and [an offer that was put off unasked](questions-in-an-overload.md) | Questions go as fast as they are answered. |
| The heartbeat, for over a second | That counted as a pause, and the server shook hands with nine peers, which starved those | It calls them only once a key share is asked for. |
| Offers, at one server longer than at another | Lists and repair of what was on its way. Once the backlog stayed in the relays, no queue made those stand back. | They also stand back while the load in force is 255. |

## The options

| Question | Chosen | The others, none of them built |
|---|---|---|
| Who bounds what is begun? | The relay, so all ten have begun the same offers | If each server stopped reading by itself, each could fill up with other offers than its peers. |
| By what? | The newest saved offer, in the order of arrival | A count of unsaved offers lets a thief close the window with those that are never saved. |
| When? | While the seventh quickest ping queues for 50 ms | Always would starve slow disks, where saves take seconds with no queue. A bound relative to the quickest recent save would ratchet up under other relays' queues. |
| How does a host know? | The signed load is 255 only if processors are short. A queue alone gives 254. | Most relays together can feign a queue, and would so have earned the excuse that R45 denies them. |

## The numbers

`TestAnOverloadOfTheProcessorsCostsOnlyItsExcess` has 60 hosts and two relays on the fake clock. All that a server receives, syncs or dials waits for one processor, which carries under 300 entries a second.
The load is 900 for 20 s. These are the entries saved a second, in one schedule for the first row, and four to six for the others.

| | The first ten seconds | The second ten |
|---|---|---|
| The bound on what is begun, and the hosts' patience | 231 | 56 |
| And no questions for 3 s while work queues | 411 to 465 | 73 to 311 |
| **And none about what is agreed for 6 s, and repair stands back** | **428 to 479** | **278 to 401** |

The first ten seconds are above what is carried, since no log is rewritten yet.

These are real processes, as in the problem above. Each is one run on a busy machine, so they are not alternating runs, and the third has another overload. The figures are entries confirmed a second.

| | Busy loops | In each ten to twenty seconds of the overload | Afterwards |
|---|---|---|---|
| With only the paced questions and the lazy calls | 6 | 1,204, 814, 9, 28, 116, 139 | 200 a second, and the backlog grew for all 26 s that we watched |
| With the first bound, the hosts' patience, and fewer lists | 6 | 2,299, 2,535, 3,494, 3,902, 3,057, 2,654 | Gone in 12 s |
| As built | 20 | 1,746, 1,501, 1,056, 694, 308, 90 | It shrank from the first 6 s, and was gone in 70. All 355,432 entries were rebuilt. |

In the second run the emitters could not offer three times what was carried. In the third a server stored 330 to 810 records a second for 45 s, and then 310 and 180, once hosts were overdue and went direct.
**So 80% for a whole minute is not met.** Lists took a fifth of the servers' time there. The second run had rested them for fifty times the queue, which we took out again, wrongly believing that a small cluster's lists stand back as a fleet's do.

## What failed, and our wrong guesses

- **We took the putting off after 10 s for the cause.** It was the last link. Once the pipeline is shorter than a tally's 3 s, nothing is put off.
- **The bound alone held for 20 s,** until the hosts' turns to call had come. Then 282 of them were connected to each server, and saves fell to 33 a second.
- **The harshest case is not met.** With 100 busy loops a server gets 9 ms of each second, in two turns. An idle server used about 30 ms a second on that machine, for its pings, lists, timers and the scheduler.
  Even 40 entries a second from 20 hosts were then not saved, with all timeouts raised to 30 s. That needs a server that is cheaper when idle, and no rule for overloads.

## What was left

[A later decision](calls-in-an-overload.md) found the cause of the sag, and changed when the bound begins, what passes over an offer, and what a call shows.

- **The model sags after 20 s.** In the ten seconds after its overload, six schedules saved 95, 145, 170, 197, 200 and 290 a second, against a load of 100. So in one the backlog did not shrink. That was [a bug](bugs/saves-sag-in-a-long-overload.md).
  The peers' lists, and the rewriting that is owed, took over half of the processor in the traces that we have. We did not trace the worst one, whose backlog took 170 s to go.
- While servers are short of time, each burst of a thief's hopeless offers can cost his relay 3 s. A review found that the first form of the bound never opened again if all offers within it ended unsaved.
- R45 still has a host call once its wait has grown by 33 to 66 s, and that call succeeds. In an overload of several minutes hosts therefore go direct. To excuse that too would let hostile relays starve a host for as long as the servers are busy.
- Hosts of 42feac1f do not heed the servers' word, so they still go direct in an overload.
- An entry is reported only once its checkpoint's receipts are saved, and those join the end of the backlog. So a host that is a minute behind reports nothing for up to a minute after each new epoch, although its batches are being saved.
  We began to send checkpoints ahead, and stopped: the note of weakly stored entries (R52) travels with those receipts, and a crash could then have lost it.
