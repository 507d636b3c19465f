# A returned server waited for checkpoints whose echoes it had missed

**Part.** Keeping.

**Subject.** Where the twelve seconds go in which a returned server does not count, and why half of them went on one question for each host.

**Status.** Stands.

## The problem, and how we knew

On real machines at c1e2df01, three servers were started again at second 45 of 70. Over those 25 s they took in 1.45 to 1.6M of the live 2M entries a second.
**We took that for a limit on their rate, and were wrong.** It was the mean of six seconds of nearly nothing, and nineteen at the full rate. The three whose seconds we read went alike.

| Seconds | What it does | Entries taken, M a second | Open votes |
|---|---|---|---|
| 45 to 47 | It starts. | 0 | 0 |
| 47 to 51 | It opens 40,000 checkpoints, on full processors. | 0 to 0.8 | 10,000 to 58,000 |
| 51 to 57 | It reads all offers without a queue, but does not store those of some hosts. | 1.7 to 2.8 | **80,000 to 150,000** |
| From 57 | It is level with the live load, and replays next to nothing. | 2.0 | 15,000 to 20,000 |

So it was not the relays' windows, a lock, or the link. The relays skipped next to nothing from second 53 on.

A third of the hosts have begun a new epoch during such an absence. A relay sends that checkpoint before the next batch, but the peers echoed it long ago, so only a question can agree it.
The epoch's batches are agreed by their echoes at once, and then wait for the checkpoint. Three things put off that question:

- The three returned servers and one slow one make the cluster's load the highest. No vote is then late before 3 s, and questions are rationed.
- Each checkpoint that the server held already is asked about too, for its receipt. That is up to 40,000 questions, in the same line.
- So are the batches whose echoes grew old while the checkpoints were opened.

A server that has only lagged, and was skipped for a checkpoint, meets the first of those in the same way.

## The invariant

**Each peer echoes a checkpoint before any batch of its epoch.** So an agreed batch shows that its checkpoint's echoes are gone, and not queued, without any timer.
That checkpoint is now asked about at once and first, within the same budget, and only once. What counts as agreed has not changed.

On the fake clock of `test/scale`, three servers were away for 18 s under 30 hosts. To be as on the fleet's machines, we had the count take work as queueing, and turned replay and repair off.

| Open votes at one server, each half second from its return | |
|---|---|
| Before | 64, 101, 137, 166, 201, 245, 282, 317, 350, 388, 422, 456, 6, 10, 9 |
| Now | 18, 15, 18, 16, 13, 17, 10, 13, 10, 10, 9, 7, 6, 10, 10 |

That is one run of each, and matches the six seconds of the fleet. The change had not run on real machines when this was written. No earlier test had shown them, since a server with spare processors is replayed those checkpoints within a second.
`TestAMissedCheckpointIsAskedAboutOnceABatchOfItIsAgreed` fails without the change.

## What failed, and what we left

- **Asking early alone would have delayed the checkpoint's own receipt.** Its tally still looked after it, so the next question would have come 400 ms later. It now goes the way of any record that questions have agreed.
- **Our first two tests passed without the change,** because repair had brought the checkpoint. The third has only six servers vote for it.
- **Not reading a stream's last epoch before its checkpoint is verified** looks like 5.6 of the 14 processor seconds that opening takes. But that read spares the signatures of the enrollment and the path, at 70 µs each, and the epoch is needed for the first batch anyway. We did not try it. The key shares take 4.1, and the last signature 2.7.
- **A relay needs no receipt for a checkpoint that only prefaces a batch.** Saying so would save the 40,000 questions, but it changes the protocol.
- **A returned server uses about a core more than the others until the run ends,** and so asks for the longest linger and has nothing to replay with. Of 13 s, 4.7 processor seconds went on touching its heap's fresh pages, and taking offers cost 20 against 16.
- **The slowest saves of those runs were not the returned servers' own doing.** They were in seconds 46 to 54, when the other seven resumed their rewriting in a burst.
