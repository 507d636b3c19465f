# A flood beside a stalling disk takes a server to several times its memory limit

Fixed.

**Found by** `TestLargeBatchesAtTheDefaultAllowanceGetNoHonestHostRefused`, which failed now and then. An independent tester traced it, and a review named two more holders.

**How it showed.** With a limit of 512 MiB, a server reached 540 in CI, 959 to 1,528 with four copies of the test on one disk, and 2,222 with a disk that was frozen from time to time.
Honest hosts that call again and again left 50 to 139 MiB of dead buffers.

**Cause.** The budget refunds a connection when it evicts that, and admits the next. Three things could still reach its buffers, of up to 512 KiB:

- A ballot that had been answered kept its first answer, and so the outbox and the connection. A count of echoes keeps thousands of such ballots.
- The evicted connection's goroutine, if it was waiting for a commit. Only a commit woke it.
- The pooled batches of requests, which point into the frames that were read last.

**Fix.** The invariant is that what the budget has refunded is unreachable. An outbox lets go of its connection when the handler ends, and it is all that an answer knows. So a pointer that
is forgotten later costs only the outbox. A relay's session does the same. Besides, a ballot keeps nothing of a request once that is answered, each wait for a commit ends with its connection, and the pools are cleared.

The parts of the heap also added up to more than the heap on any server of under about 6 GiB: 376 MiB of 360 on the smallest. Repair now has what the others leave.

**Afterwards.** The flood with the frozen disk ran ten times on a busy machine, with the server in a control group that kills at 512 MiB. None was killed. Eight runs peaked at 404 to 456 MiB.
In the other two the rig itself failed, once before the flood had begun, so they show nothing.

**Options that lost.**

| Option | Why |
|---|---|
| Clear only the ballot's answer | It gave 413 to 507 MiB, and the next stray pointer would bring the bug back. |
| Drop the buffers at the eviction | Their reader is still running. |
| Put off the refund until the handler ends | Thieves and a hung disk could then keep honest hosts out. |
| Smaller logs, to make the heap fit | A small server would merge more. |
| Fewer callers, to make the heap fit | The smallest server would have room for about a third fewer hosts. |

**Cost.** Repair has 48 MiB in place of 64 on the smallest server, and 272 in place of 512 with a limit of 4 GiB. From 6 GiB on it has what it had. What that does to its speed was not measured.

**Tests.** `TestAnAnsweredBallotKeepsNothingOfItsRequest`, `TestAnOfferThatWaitsKeepsNoClosedConnectionInMemory` and `TestAConnectionThatIsHungUpStopsWaitingForTheDisk` in `internal/server/ledger`,
and `TestThePartsOfTheHeapFitIntoItAtEveryLimit` in `internal/budget`.
