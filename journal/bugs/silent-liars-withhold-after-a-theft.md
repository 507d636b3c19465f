# Silent liars withhold what a host saves after a theft

Limit. In epochs from before the switch to agreement, a thief's rival on one honest server and three silent servers keep all that the host saved after the theft from being valid. The awaited rival may be the saved one, so `incomplete` is true.

Those entries are exported apart, and are valid with the host's own receipts file and `--trust-receipts`. No new case can arise, since [nothing is written without agreement](../only-with-agreement.md).

**Tests.** `TestSilentLiarsCanHaveOldEntriesFromAfterATheftSetApart`, and `TestAnAwaitedRivalLooksTheSameWhoeverSignedIt` for both histories.

The rest of this page is from when the bug was open, and has the tests' earlier names.

**In detail.** A thief who shows one honest server his own checkpoints, and three liars who stay silent, can have all that the host saves after the theft withheld. It is exported apart, and is valid only with the host's receipts file. So it is in a rebuild from four servers that sees such a rival, and about one schedule of the simulator in a hundred fails for it. The servers' answers are the same as when the rival is the host's, so no rule of a rebuild can fix this.

**Found by** a tester who attacked [the fix for awaited rivals](rival-valid-while-holders-are-away.md), which caused it. Before that fix these entries were valid.

**How it shows.** A thief with a copy of a host's disk shows one honest server a rival of the host's next checkpoint. The host saves its own. Three liars then say nothing, and a rebuild withholds the host's epoch although all seven honest servers are ready.
He can do that for each later epoch, and needs no stale receipt. The entries are exported apart, and are valid only [with the host's receipts file](awaited-checkpoint-beats-the-file.md). The verdict is `incomplete` for as long as the liars like.
What was saved before the theft is not affected.

On real processes, with a copy's checkpoint on one server and three servers down, 10 of 41 entries were valid, where d237626 gives all. A receipts file from before the theft does not help.

**The simulator meets it too,** and its judge was left as it is. Of 1,000 seeds, eleven failed. Ten of those still did at fdb66965, and each was traced.

| seeds | the awaited rival | the rebuild | now |
|---|---|---|---|
| 219, 910094, 910173, 910241, 910261, 910299 | a thief's checkpoint whose parent does not exist | from four servers | has a twin |
| 910244 | the same | with all honest servers up, of which only two are ready, and three liars | still fails |
| 451, 531 | a checkpoint with the true parent | from four servers | has a twin |
| 387 | a stamped batch that runs into the next, saved checkpoint | from four servers | has a twin |

Those that have a twin break promise 4 for the entries that are withheld. No seed of the 200 that `make test` plays has failed so far, but on stock Go no two runs are alike.

## What is fixed

**Cause.** Any awaited checkpoint withheld its epoch, even one under which no host can have reported an entry.

**Fix.** A host uses each epoch in turn and saves in order. So if it has reported an entry under a checkpoint, it has saved that checkpoint's parent in the epoch just before, and any seven servers include one that shows the parent (R18).
A checkpoint is an *orphan* if that epoch has been accepted, seven ready servers have answered, and it has no such parent among all its rivals. An orphan withholds nothing, and is still reported as `unavailable`. The specification and both verifiers changed. No format did.

**Cost.** None. A thief who names the true parent loses nothing by this fix.

**A part of it was undone.** At first the rule held for any number of servers, which also cured the six seeds in the table's first row. A tester who attacked it found [a new wrong answer](orphan-rule-cleared-the-way-for-a-thief.md).
That history is the twin of those seeds, so a rebuild from fewer than seven servers withholds again.
So does one with fewer than seven that are ready, as in seed 910244. Within three faults it would be enough that seven are heard (R18). That was not built, since a server that is catching up may have lost the parent with its disk.

## Why the rest has no fix

Call what opens and has receipts *A*, and its awaited rival *B*. Server 0 shows both, servers 1 to 6 show *A* and deny *B*, and servers 7 to 9 say nothing.

In one history the host has saved *A*, the thief has given *B* to server 0, and 7 to 9 are liars. This is its twin:

1. The thief offers *A* to server 0, and keeps the receipt. Then server 0 gets a new disk. No peer has *A*, so it is refilled without it, and its probation ends (R36). It is no longer a fault.
2. Servers 1 to 3 are taken over. They are the only faults from here on.
3. The host saves *B*, and the entries that it stands for, on servers 0 to 3 and 7 to 9. The network keeps *B* from servers 4 to 6.
4. The thief offers *A* to servers 1 to 6. None of the honest ones holds a rival, so all six sign. With the receipt of step 1 he has seven, which he seals in his epoch.
5. Repair brings *A* to server 0, since more than four peers serve it (R15). Servers 7 to 9 go down, and the liars deny *B*.

There are never more than three faults, and every honest server keeps every rule. The thief has the keys that the host has, so all signatures, tags and stamps are as good as in the first history.
A receipt does not show that its disk has gone, and its time is no help: the thief and the liars choose when they act, and clocks may be wrong. So every answer is the same, and a rebuild has to treat both alike.
If it returns *A*, it returns a thief's entries in the twin, at the numbers of entries that were saved. If it does not, it withholds the host's in the first. The first is a wrong answer and the second is not, so it withholds.

The same five steps do if *B* is a batch and *A* a checkpoint that takes its numbers. They also do for a rebuild that reaches only servers 0 to 3, where all four are honest in the first history.
So no rule keeps both promise 4 and the rule against wrong answers once one of those four shows a rival.

The twin needs four servers that have not denied *B*. So seven denials by ready servers end the wait, and always did.

**What was tried.** To return the checkpoint that has receipts is the older rule, and it gives the wrong answer of the twin.
To withhold nothing when fewer than seven servers testify would restore promise 4. But that gives the wrong answer of the twin from four servers, and with one honest server away, three liars could turn the rule off by saying that they are starting.

**What was not built.** Some other rivals have no twin either: a child of an orphan, one that has no entries and no descendant, and one that seven servers deny of which some are catching up.
None of the traced seeds failed for one of those, but for 910244, and a thief who wants the epoch withheld can avoid them all.
Only a change of the protocol removes the twin: [a stale receipt](stale-receipt-overrules.md#what-is-left-to-try) would have to count for nothing, so that only one checkpoint of an epoch can have seven.

**Tests.** `TestAnAwaitedCheckpointWithoutAParentWithholdsNothing` shows the fix, with a mark on its rebuild from four servers, and `TestAnAwaitedCheckpointWhoseParentHasLostStillWithholds` its limit. `TestAnAwaitedRivalLooksTheSameWhoeverSignedIt` plays the answers of both histories.
`TestSilentLiarsDoNotWithholdWhatAHostSavesAfterATheft` shows what is open, and is marked as expected to fail.

**An independent tester checked the argument,** by reading. It is sound for unmarked epochs that are already stored. The quorums and the faults were checked, but the histories were not replayed on e74b3cf8. A test that plays both histories makes them from the same copy of the host, so its comparison of the two can hardly fail. Only its pinned outcomes test anything.
