# Why no server deletes before seven have closed

**Part.** Keeping.

**Subject.** Why no server deleted before seven had closed, until cuts replaced that.

**Status.** Replaced by [cuts.md](cuts.md) and [keeping-cuts.md](keeping-cuts.md).

This is history. Signed cuts have replaced all of it: see [keeping-cuts.md](keeping-cuts.md).

## The problem

The simulator failed in about one schedule of 900, always with a thief and an expiry in the story. The thief had stored epoch
1002 of a host, and the host was then silent for the retention. That epoch was the newest that was due, so it became a
server's floor, and the server refused the host's own epoch 4 for ever, from the emitter and from repair. With three liars
that one server also made the four that a rebuild wants for a floor.

A host need not be silent. One young epoch below the thief's keeps a server's floor down, but a server that is cut off for the
whole retention, or has lost its young files, sees just what it sees of a silent host. (Reasoned.)

## The options

None of these was timed. Those that we did not build were rejected by reasoning alone.

| Option | |
|---|---|
| A floor does not cross a hole | The thief uses the very next numbers. And a stream with one lasting hole would never expire. |
| A floor gives way to a young epoch | Our first idea. But whatever a thief signs is young too, so it opens every expired position to a rival. A floor that can fall also uncovers data that is half deleted. |
| Only the rebuild changes | It cannot tell a backlog that was saved today from a thief's rival until it finds the receipts, and the server would never be refilled. |
| A floor needs a checkpoint that was saved | The thief's may be. That does not show that nothing will be saved below it. |
| **Close, and delete once seven have closed** | Chosen. |

The old floor did two jobs: it refused offers, and it deleted. A server may refuse on its own judgement, since that only costs
a receipt. Deleting and attesting need the same intersection of two sets of seven as everything else in the protocol (R14).

It costs four bytes for each stream in the lists that peers read anyway, and deletion comes one pass later. It has three prices.

- Expiry waits while four servers are away.
- What a thief leaves on only three servers, beyond all that the others hold, no longer expires. A purge frees it.
- A host whose thief's epoch has been closed on cannot write on. We did not try to save that life: a thief can stop a host at any
  time by signing its next epoch (R7). The refusal shows the thief's checkpoint, so the host stops at once and says what to do.

A server that loses its disk forgets what it has closed, until the repaired epochs are due at its next pass. (Reasoned.) That is one
reason why the rebuild does not rely on the servers' rule.

## The rebuild

We expected to find young entries called expired, and did. We also found something worse. A checkpoint below the floor stood on its
own claim to be young, so that four liars could not have a rebuild drop it. But the true checkpoint of an expired epoch is gone, so a
thief's met no rival. In the test its 20 entries came out as valid, and 12 saved ones as inserted.

Counting statements cannot tell the two cases apart: in both, four to six servers attest a floor and the others serve the epoch. Receipts
can. So such an epoch now needs its own, or a saved successor, and the rebuild reads ahead for them as it does for a fork.

## The simulator

The ordinary thief meets an outage too seldom, so there is a fault `dormant-thief`, and the planted bug `floor-without-peers`.
At first that bug was not caught in the two minutes that we gave it, on a very busy machine. We reasoned that the cure hides it: a server
with the thief's epoch shows that to the host, which stops before it has saved anything. Up to three of those servers are now down while
the host comes back. The fault is in 17 of the first 300 schedules, and the bug is caught in the 96th. Without it, the schedules 1 to
1,500 all pass: 213 of them have an outage, and 73 this fault.

One old failure with a thief and an expiry had a second cause, a failed sync of the floors' folder. It is in [early-bugs.md](early-bugs.md).
