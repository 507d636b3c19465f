# Some tests fail on an overloaded machine, and others were eased so that they do not

Open.

**Kind.** The tests can miss a bug, or fail by chance.

**Effect.** Tests on the real clock can fail on an overloaded machine. Some were moved to a fake clock or given a wider limit for that, and may now hide a fault.

**Shown by.** No marked test yet.

**Found by** a review.

**Evidence.** It was only read, from [the record of such failures](../tests-that-fail-by-chance.md).

- Nine tests failed [at a load of 250](../last-checks.md), and starvation was not shown to be the cause. About 140 tests of `internal/server` use the real clock. Each now has [cores of its own](../cores-of-their-own.md), which only other work on the machine can take.
- At a load of 240, under the race detector, `TestDeafServersDoNotHoldUpAStream` once saw no write wait. We infer that the three deaf connections had timed out just before it clogged them.
- At a load near 1,000, the test of cluster file bombs and that of a crowd [failed again](../tests-that-fail-by-chance.md#five-tests-that-had-failed-once). Neither lost an entry, and their causes are only inferred.
- The limit of `TestRepairFillsWhatLinksHaveToSpareAndNoMore` was raised from 30 ms.
- The tests of probation, margin and lists of votes in `test/refill` are in `make race`, each in its own process. Plain `go test -race` [can crash](race-detector-crashes.md).
- With a timeout of one second, `TestEmitWithoutAQuorum` lets a stop end in exit code 75, where 93b3c97c demanded 0. A fake clock restores that demand for standard input, but not for HTTP and RELP, whose listeners need real sockets. Those must stop cleanly only with a timeout of 30 seconds.
- `TestFleet` lets `hosts` and `audit` open any epoch of its restarted host, where 93b3c97c allowed none. They now open those around a restart on purpose. `TestAnAuditOpensOnlyTheEpochsAroundARestart` bounds that for both, but not on real processes.
- The simulator allowed a fourth fault in 2 of 1,200 schedules, and it and the lab have [three known false alarms](../lab.md).

**Cause.** Much of it has not been traced.

**What is left to try.** Trace each failure as the product's own, restore the limits, and keep a case on the real clock beside each that was moved.
