# Silent liars withhold what a host saves after a theft

Open.

**How it shows.** A thief with a copy of a host's disk shows one honest server a rival of the host's next checkpoint. The host saves its own. Three liars then say nothing, and a rebuild withholds the host's epoch although all seven honest servers are ready.
He can do that for each later epoch, and needs no stale receipt. The entries are exported apart, and are valid only [with the host's receipts file](bug-awaited-checkpoint-beats-the-file.md). The verdict is `incomplete` for as long as the liars like.
What was saved before the theft is not affected.

**Found by** a tester who attacked [the fix for awaited rivals](bug-rival-valid-while-holders-are-away.md), which caused it. Before that fix these entries were valid.

On real processes, with a copy's checkpoint on one server and three servers down, 10 of 41 entries were valid, where d237626 gives all. A receipts file from before the theft does not help.

**The simulator meets it too,** and its judge was left as it is. At deb81dd5 the seeds 219, 387, 451 and 531 of the first 600 fail, each in a rebuild from four servers, which breaks promise 4 for those entries.
At c34c0f5d, 7 of 400 other seeds failed, three of them with all honest servers up. Each of the eleven has a thief or a copy of a host. No seed of the 200 that `make test` plays has failed so far, but on stock Go no two runs are alike.

**Cause.** The history has a twin, in which the three silent servers are honest and away, and the checkpoint on one server is the host's. Three of the six that deny it are liars, and the one that opens is a thief's with a stale receipt (R36).

**What was tried.** To return the checkpoint that has receipts is the older rule. In the twin it makes a thief's entries valid, which is worse than to withhold the host's.
To withhold nothing when fewer than seven servers testify would restore promise 4. But with one honest server away, three liars could then turn the rule off by saying that they are starting.
What is left is to make [a stale receipt](bug-stale-receipt-overrules.md#what-is-left-to-try) count for nothing, so that only one checkpoint of an epoch can have seven.

**Test.** `TestSilentLiarsDoNotWithholdWhatAHostSavesAfterATheft`, marked as expected to fail.
