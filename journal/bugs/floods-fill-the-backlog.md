# A hundred stolen hosts at the default allowance got an honest host refused

Fixed.

**How it showed.** With the thieves of `test/callers` at the default allowance, a host that was connected was told "the disk is full, or has fallen too far behind". R27 says that
floods stop with room to spare. The test had held its thieves to 1 MiB/s since the default became 20.

**Cause.** The logs that wait to be rewritten reached their limit, at which the store refuses everyone. There were two reasons. A flood stops when what is left is twice what it has lately
written, and each of many floods has written little: less than what is already on its way to the disk, which is not counted. And an offer that waited for room in a commit
was judged by the disk as it was before the wait, while a flood has hundreds waiting.

**Fix.** The last quarter of the backlog is only for trickles: small records, up to 16 KiB a second for each life. Floods meet their bar in the other three quarters (`forFloods`).
An offer that has waited is judged by the disk as it is then (`StreamState.Enter`).

**Cost.** Large records and repair can use three quarters of the backlog, where they had nearly all. Stolen hosts that each trickle could still use up the
last quarter, which [has been fixed since](stolen-trickles-fill-the-backlog.md).

**Tests.** `TestFloodsNeverFillTheBacklogOfLogs` in `internal/budget`, `TestAnOfferThatHasWaitedIsJudgedByTheDiskAsItIsNow` in `internal/server/ledger`, and with real
processes `TestLargeBatchesAtTheDefaultAllowanceGetNoHonestHostRefused` in `test/callers`.

**Found by** someone whom this entry did not record when it was written.
