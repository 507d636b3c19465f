# A restarted host reported nothing until its whole backlog was saved

Fixed.

**How it showed.** A host started with 1.6 MB in its spool, on a link that needs 40 s for that. It reported no entry as saved for those 40 s, where the limit is 25. Nothing was lost.

**Found by** the slow tests, once [a save took two rounds](bug-thiefs-receipts-file.md).

**Cause.** A batch is reported only once the carrier of its receipts is saved. That is sealed after the whole backlog, and was sent and counted in its turn. Nothing could pass the earlier run's stop either.

**Fix.** The invariant is still that a rebuild finds the receipts of every batch that was reported. For that it needs the carriers, and the checkpoints that lead to them, but no batch in between.
So receipts for an earlier run get a carrier at once, which is sent ahead with the checkpoints before it. It counts once all of those and every earlier carrier have seven fresh receipts (R11, R36).

Entries are still reported in order. Headers, the spool's state and the receipts file still go by what is saved in order, so nothing calls the hole damage (R35). A stop is still sent only after all before it is
saved, and a rebuild concludes nothing from one that it has not seen. Servers and rebuilds did not change, so a thief can do nothing that he could not do before.

**Cost.** On that link the backlog takes 44 to 46 s, where it took 44 to 45 s with the carriers behind it, and 39 s with one round. Reports come at most 12 s apart, and were about 6 s apart with one round.
These are single runs on a busy machine. A carrier that has gone ahead is resent to the last three servers only in its turn (R31).

Two kinds of backlog still keep their carriers waiting. One is that of the current run. Nearly every new batch is a carrier then, so a whole fleet's live load would go ahead of its backlog just after an overload.
The other is whatever lies more than 64 epochs before the carrier (R35).

**Tests.** `TestAHostOnASlowLinkSavesTheBacklogOfAnEarlierRun`, `TestAHostThatDiesInTheMiddleOfABacklogHasAllThatItReported`, `TestACarrierBeyondAHoleConfirmsItsBatch`, and those of `internal/host/outbound/ahead_test.go`.
