# An outage of two seconds left holes in a running rebuild

Fixed.

**How it showed.** Seven servers were killed during a rebuild with `--patience 60s`, and started two seconds later. It left out 51,000 and 26,000 of 250,000 entries, and said `incomplete`.

**Cause.** A failing call got three tries, 100 ms apart, whatever the patience. The same held for listings, and for the statements of a fleet's later hosts. A server that was back, and still starting, did not count either.

**Fix.** A step that falls short because servers have gone away waits until one is back, and begins again. Four or more are waited for while [the run's account](../one-account-for-waiting.md) lasts.
Fewer may be liars who hang up, and get one patience at each host. The same case now gives all entries and `intact`.

**What was tried.** A server also answers "starting" if it cannot read one object, which may last for good. So such an answer is waited out only until the server's statement says otherwise.

**Cost.** A run whose servers go away for good ends up to 40 s later. Servers that were down from the start are not waited for.

**Tests.** `TestARebuildOutwaitsAnOutageOfTwoSeconds`, `TestARestartDuringAnyStepCostsOnlyTime`, `TestAnOutageThatLastsIsWaitedForOnceInARun` and `TestServersThatLackAnObjectAreNotWaitedFor` in `internal/investigate/gather`.

**Found by** an independent tester.
