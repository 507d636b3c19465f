# A repeated `publish` succeeds although an earlier revocation matches no life

Open.

**Kind.** Security.

**Effect.** If a misspelt revocation is published together with a later change, `publish` exits with 4 only the first time. Act on that code, and do not just repeat the command.

**Shown by.** `TestOrdersThatMatchNoLife` in `test/operator`.

**Found by** an independent tester.

**Cause.** `publish` [checks the revocations](misspelt-order-succeeds.md) of the file's last change, and those that the servers lacked.

**The two histories.** In one, the revocation and a hold are published together, and the command is repeated. In the other, the operator has heeded the 4 and found that the host is meant but has not written, and then
publishes the same file again, for a server that was away. The file and the servers' answers are the same. To fail both is to fail every later `publish`, since a revocation is never taken back.

**What is left to try.** The authority could note in the cluster file that an order which matches nothing was meant.
