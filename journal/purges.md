# Purging a flood

**Part.** Keeping.

**Subject.** Getting back the room that a flood has taken.

**Status.** Stands.

## The problem

One stolen host filled all ten disks, and revoking it freed nothing: no other host could save. Allowances slow a flood, but a
hundred hosts over weeks still take a good part of the disks. The only way to get room back was to shorten the retention, which
deletes every honest host's oldest days first.

A purge is also the first way to delete something on purpose, so it must not become a way to make a stream look whole.

## Where the order lives

In the cluster file, for ever. That file already spreads by itself, is already signed, and is already in every evidence bundle.
A separate order would have needed all three again, and a rebuild could not have told whether it had seen them all.

What is left of a purged life can end in a clean stop. Before the rebuild knew of orders, the runbook's test got **intact** for
exactly that. So three things hold. The fold reports `purged` from the order alone. A server hangs up on all investigators before
it hides anything, so that none gets a shortened answer without the new file. A rebuild that learns of an order midway gives no verdict.

A hold's period is ignored: any hold that names the host forbids a purge. The authority is offline and cannot know when an epoch
was written, and a hold keeps all that follows its start anyway.

## Getting the room back

Reasoned, at full size: a hundred stolen hosts are about 15% of each 16 GiB segment, and a full store has 1 GiB free.

| | |
|---|---|
| Rewrite the segments, as expiry does | Needs 13.6 GiB free for the first one. The small segments that are written last give back about 5 GiB, and then it is stuck. It also copies six bytes for each that it frees. |
| Keep a reserve of one segment | Wastes 16 GiB on each disk, and fails if anything else takes it. |
| **Punch holes** | Chosen. A host's blocks are neighbours in a segment, so a flood is a few long extents. It needs no room and copies nothing. Rewriting remains for file systems that cannot. |

The test fills ten 64 MiB disks to the last byte, so that the servers cannot even keep the new cluster file, and gets them writing again.

The holes read as zeros, and the indexes still point to them. So the store gets its orders before its scrub starts, and a reader
that a purge overtakes does not report damage.

## Seeing who takes the room

The catalogue has no sizes, and at full size its rows are billions. A counter for each stream would have to survive merges,
expiry and a lost catalogue, for a question that is asked once a year. `usage` samples 2,048 places on the disk and reads the
cluster of indexes at each: about 150 MB, whatever the disk holds. A host with 1% of the disk is met twenty times. Below 1 GiB it is
exact, and so is the list of one life's epochs. The sampling was tested only on a small store.

An operator purges what this shows, so each figure is the fourth highest of at least seven servers'.

## Purges in detail

[The protocol](../docs/protocol/keeping.md) has the rules and their reasons. These are the details that it leaves out.

The authority can purge (R27) a revoked life from a given epoch on, unless a legal hold names the host. The order stays in
the cluster file for ever. Servers hide those epochs at once, free their room even on a full disk, and neither take nor repair them.
A rebuild uses nothing from them. It shows the order, reports the range as *purged*, which is damage, and never calls it intact, even
if what is left ends in a clean stop. For that it must have the order, so a server hangs up on its investigators before it hides
anything, and shows the order on the next connection (R34).

The order names an enrollment, and closes that life's number to all writers. A server drops nothing of a stream whose oldest or newest
epoch is of an enrollment that no order names, and stops dropping as soon as it meets such a checkpoint in any other. A rebuild leaves out only the named enrollment's epochs. It calls the life damaged unless
receipts show that another enrollment has the number.
