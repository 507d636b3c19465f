# A server signs only for what seven have stored

**Part.** Saving.

**Subject.** Why a save takes a second round among the servers, what that costs, and what it let the host drop.

**Status.** Stands.

## The problem

A receipt said only that one server had the record. So a host had to measure that seven came within ten seconds, and [a frozen host cannot](bugs/frozen-host-counts-stale-receipts.md).
Those ten seconds also needed challenges, probes, and a cap on the window that [let a backlog grow](bugs/late-saves-grow-a-backlog.md).

## Options

| Option | Why, or why not |
|---|---|
| A rule for the host alone | None exists: the bug's entry has the two histories. |
| Write the share with the vote, so that an echo already means "stored" | It adds no crossing. But each share is written twice, and shares that may never be agreed must be kept for ever, served and repaired. Honest servers would hold rivals again. Not built. |
| A second round of whole echoes | 12 bytes, two AES blocks and a search for each batch and peer: another 38 MB/s into a server at full load. Not built. |
| **A second round that names earlier echoes by number** | Built. |

A server numbers its echoes, and after each commit sends runs of numbers. The listener has already matched each echo with a tally, and keeps that in a table by the number's low bits.
A server that has missed the echo, or holds the record from repair or from before a restart, asks instead. That is the question for late echoes, with one more answer, the same budget and the same expiry.

Receipts have a signer of their own. Putting them into the next commit would have made each wait for a third sync.

## What we had wrong

- We took receipts of any age to be safe at once. The model showed seven servers that are taken over in turn, each of which signs for a batch that the network holds back. The ten seconds had ruled that out.
  So a receipt now stops counting when its key is retired.
- We expected the host's window to go altogether. But on a narrow link the ten connections then drift further apart than an offer waits. The window stays, and its queue may be as long as the route's own delay.
- Without challenges, a host behind relays that take 6 s only kept pace after an outage, and was still 50 s behind after five minutes. The challenges had made it stall and go direct, which hid that.
  It now gives room back only if a save takes an eighth longer behind its backlog than behind little.

## What it costs

Offers that reach the servers more than ten seconds apart can need a third round, where two did: the first servers to store know of too few copies.
Before the switch to agreement, slow disks let a backlog grow again, as in release e74b3cf8, since the probes are gone.
With slow disks behind a narrow link, a host now queues more on that link: 8, 12 and 54 s at syncs of 1, 3 and 10 s, where it kept to 8 s. On links of 4 and 5 KiB a second it queues 16 and 13 s, where it kept under 10.
Saves are in order, so no entry waits longer for that, but other users of the link may.

One server on eight cores, with its store in memory and three peers silent, took the fleet's doubling of 424,000 shares a second. Builds were timed alternately, three times each:

    go test ./test/oneserver -run none -bench Fleet -benchtime 1x -linger 80ms -tick 6ms -times 2 -silent 3 -for 8s -cores 0-7 -own-cores 8-31

| Build | µs a share | p99 to a receipt, s |
|---|---|---|
| 722832c5, before R41 | 21.4, 22.8, 20.8 | 4.3, 7.5, 5.2 |
| c20434db, with it and some unrelated changes | 20.9, 27.2, 16.7 | 10.1, 13.7, 4.5 |

**Neither build carries that load.** The machine was slow: a signature check took 90 µs, against 51 to 85 in earlier runs. The spread hides R41's cost. The profiles suggest 1 to 1.5 µs a share,
most of it in a third visit to the stream: the goroutine that stores went from 11% of the time to 16%, and hearing from 6.6% to 8.5%. With 24,000 hosts, the worst wait in a quiet quarter of a second is 65 ms, of which 45 are distance.

## Storing in four lanes, which we took out again

The overloaded server used little over five of its eight cores. That one goroutine needed 0.85 of a core, and the lock of the count was held for about 0.8 s in each second.
Commit 62efaba8 shared the storing out among four goroutines. Against its parent, on an equally slow and noisier machine:

| | One goroutine | Four lanes |
|---|---|---|
| 24,000 hosts: recovery from a stall of 500 ms, s | over 4.5, over 4.5, 2.1 | over 4.5, over 4.5, 1.8 |
| 40,000 hosts for 5 s: p99, s | 4.4, 6.3, 3.6 | 16.6, 6.6, 3.6 |
| The same: thousands of records asked about | 66, 60, 32 | 791, 448, 216 |
| The same: thousands of offers put off | 0, 0, 0 | 582, 81, 0 |

Only the third pair had its processors to itself. In overload the rig itself also ran seconds late, so these runs show the direction and no more.
Our reading is that the slow goroutine had been the push-back. Without it the server takes offers faster than it counts echoes, and those then expire unread.
So the next steps are to have carriers wait while echoes are unread, to split the count by locator, and only then to bring the lanes back.
