# Contested cuts: refusing is not erasing

**Part.** Keeping.

**Status.** Stands.

## The problem

If one honest server obeyed a cut just before a legal hold came, [three liars could take it to all](bugs/cut-spreads-past-a-hold.md). A server must follow four peers in something, or a new disk would never get last week's cuts.

## The server

To obey a cut has two parts. A server must refuse offers below it, since peers that have erased can no longer object to a rival. It need not erase. Four peers now bring about only the first, and that is kept in memory, since they show it again before the server votes.

| When it erases | |
|---|---|
| Never, under a hold | A new disk would show no cut, and after seven new disks what had rightly expired would be a gap. |
| If it holds nothing below the cut | The first trial. But a new disk holds nothing, so three new disks among six keepers lose what is on hold. |
| If six peers show the cut | With three liars and one server down, a new disk would never obey. |
| **If it holds nothing there once the life is settled** | Chosen. Repair has by then fetched whatever four peers keep. |

A hold that begins after the cut's date covers nothing below it. That is the usual case of an inquiry into last week, and the cut is then obeyed as before.

A server that had obeyed before the hold [suspends its cut](bugs/held-entries-are-not-refilled.md), and is refilled.

## The rebuild

| Option | |
|---|---|
| Count the cut only once seven servers show it | Three liars and one server that has missed last week's cut would then turn expiry into a gap, for just the host that is being investigated. |
| Treat the servers that show it as away | The rebuild would be `incomplete` for as long as the hold lasts. |
| First follow the checkpoints back from the cut's | That proves the chain, but reads it twice, keeps a hash for each epoch, and has nothing to start from in a life that is cut whole. |
| **Put the cut off until an epoch falls short** | Chosen. The verdict already takes a cut that comes midway, so neither verifier changed. |

The danger is a thief's rival whose saved original the obeying servers have erased. Agreement rules that out for a marked epoch. An unmarked one counts only if the next checkpoint commits to it, and is the cut's or has seven receipts.
`TestAThiefsEpochIsNotValidWhereACutHasErasedItsRival` is that attack.

## What it leaves

- After the first epoch that falls short, all below the cut is called expired, even if later ones could be proven. With four honest keepers that happens only in a revoked life with a break.
- Nothing follows the last epoch of a life that is cut whole, so it is read only if it is marked.
- With fewer than four keepers in reach the rebuild says `expired`, and not `incomplete`, which three silent liars could otherwise cause for ever. Its caveat says to try again when the others are back.
- While servers differ in their cuts, each list between them is followed by all of the peer's cuts: 8 MB for a fleet, by arithmetic. No signature is checked again.

[The specification](../docs/protocol/keeping.md#legal-holds) has the exact rules.
