# Silent liars withhold what a host saves after a theft

Open.

**How it shows.** A thief with a copy of a host's disk shows one honest server a rival of the host's next checkpoint. The host saves its own. Three liars then say nothing, and a rebuild withholds the host's epoch although all seven honest servers are ready.
He can do that for each later epoch, and needs no stale receipt. The entries are exported apart, and [no receipts file makes them valid](bug-awaited-checkpoint-beats-the-file.md). The verdict is `incomplete` for as long as the liars like.
What was saved before the theft is not affected.

**Found by** a tester who attacked [the fix for awaited rivals](bug-rival-valid-while-holders-are-away.md), which caused it. Before that fix these entries were valid.

**Cause.** The history has a twin, in which the three silent servers are honest and away, and the checkpoint on one server is the host's. Three of the six that deny it are liars, and the one that opens is a thief's with a stale receipt (R36).

**What was tried.** To return the checkpoint that has receipts is the older rule. In the twin it makes a thief's entries valid, which is worse than to withhold the host's.
What is left is to make [a stale receipt](bug-stale-receipt-overrules.md#what-is-left-to-try) count for nothing, so that only one checkpoint of an epoch can have seven.

**Test.** `TestSilentLiarsDoNotWithholdWhatAHostSavesAfterATheft`, marked as expected to fail.
