# A server signs only for what seven have stored

**Part.** Saving.

**Subject.** Why a save takes a second round among the servers, what that costs, and what it let the host drop.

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
