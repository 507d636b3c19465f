# A copy of a running host's memory can crowd out, on new disks, what that host saves next

Open for old stores. [Nothing is written without agreement](../only-with-agreement.md), so no honest server stores a further rival.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** A server whose ten places at one position were filled by a thief's rivals before the switch to agreement never gets the saved batch, and stays unsettled.

**What to do.** Rebuild that host with `--evidence`, and purge its life from that epoch on.

**Shown by.** `TestAServerWithNoPlaceForASavedRecordStaysUnsettled`.

**Tests.** `TestAServerTakesNoWriteBeforeTheSwitchAndSaysWhatToDo`, `TestAThiefGetsNoHonestReceiptOverManyNewDisks` and `TestAServerWithNoPlaceForASavedRecordStaysUnsettled`.

The rest of this page is from before agreement, and has the tests' earlier names.

**In detail.** With a copy of a running host's memory, and over about ten disk replacements, a thief can crowd out of repair a batch that the host saved after the theft. Revoke a stolen host before replacing disks.

**How it shows.** A host's memory is copied, and the host runs on and saves a batch. The thief gives ten new disks a signed rival each, and no place is left for the saved batch.
A server that has no place for it at least stays unsettled.

**The cause.** The thief has the header key and the ticket keys of every position that was still to come, in the open epoch and in those that were prepared. P4 does not cover what is sealed after a theft.

**What was tried.** With the same keys he could strip the batch of its signature, which [is fixed](copied-host-strips-signatures.md). That does not help here, since the rivals are well signed.
[The options against those](../ticket-ratchet.md#the-options) were all found wanting. Revoking the life ends the attack.

No rule of repair can fix it with bounded room: eleven histories look alike to the new disk. In each, four peers serve each of the same eleven signed batches. In the k-th, the host has saved the k-th, and three liars deny having signed for it.
Whichever ten the disk keeps, there is a history in which it has left out the saved one. So the rivals would have to be kept out.

One way was built. A server asked six peers before it stored anything new at a position that may have been saved, and not only before it signed. The tests of `internal/server` passed, and a new disk
no longer stored a rival of a saved checkpoint, as it does today. But the attack still succeeded on ten real servers when the rivals came first. The thief can sign the checkpoints of any later epoch.
He offered one to each of ten new disks of one server, and the liars served it to two more. Each passed its peer check, since the liars and the other four held none. Those four and the liars then saved
the host's own checkpoint, and a server that had the ten rivals became ready without it. The change was left out: it does not end the attack, and a server that is catching up would wait for its peers
once more for each such batch, one after the other. That cost was not measured.

Three more ways were judged on paper, and none is enough.

- A new disk could prefer what its peers say that they have acknowledged themselves, which is ten records at most. But once the four holders have all been replaced, nobody has acknowledged the saved one.
- Servers could keep the seven receipts of each checkpoint, and prefer one that has them. With new disks the thief gets seven for each of his too, unless a second round refuses stale ones.
- A server could drop a rival that seven servers deny, to make room. That would pass the test below, in which no peer has the rivals. A thief whose liars serve them is not hindered by it at all.

**After the switch** no further rival of a saved batch is stored, so ten servers hold at most 100 records at one position. That many places would do, and were sized on paper.
A reader would have to take the shares of 1,600 MiB for one epoch before it blamed a server, where it now takes those of 160 MiB. An epoch's outline could have 64 MB, and a frame has 12 MiB.
More places within the same total for an epoch gain nothing, since each new disk takes a whole epoch from the thief.
One more place for the ancestors of the life's first marked checkpoint would help only if the host, and not its copy, has saved that. None of these was built.

What is left is unbounded room, with readers that page through a position, or an agreement among the servers that a rival will never be saved.
The eleven histories also differ once [servers keep the seven receipts of what was saved](stale-receipt-overrules.md#what-is-left-to-try). So this is no proof that the bug cannot be fixed.

**Test.** `TestAServerWithNoPlaceForASavedRecordStaysUnsettled` shows that such a server does not count as whole.

**Found by** someone whom this entry did not record when it was written.

**In detail.** A thief who outlasts many disk replacements can crowd out of repair a batch that was saved after the theft, and so keep a server unsettled. What the host signed before the theft
[is safe](../ticket-ratchet.md). At a later position each new disk can take one more rival from him, one that four servers hold spreads to all, and a server keeps at most ten. A server that has no place for
something leaves the stream unsettled and does not count towards the margin, but it never gets it, and cannot tell whether it was saved. Replacing further disks against the margin can lose such a batch.
Revoking the life makes no room. What is left is to rebuild the host with `--evidence`, and then to purge the life from that epoch on, which also deletes what the
host had saved earlier in that epoch. All this takes a life that is not revoked, and about ten replacements with three liars, or four times as many with none. Revoke a stolen host before replacing disks.

**An independent tester checked the argument,** by reading. It is no proof that the bug cannot be fixed.
