# An unsaved batch makes a rebuild `incomplete` with seven honest servers ready

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** An unsaved batch can make a rebuild `incomplete` while servers are down, although seven are ready.

**Breaks.** 21, 27.

**Shown by.** `TestAnUnsavedBatchLeavesAHostOpenWhileSevenServersAreReady`.

**How it shows.** A batch that was never saved is on one to three servers, and so many others are down that they make four together. No server lies. The rebuild calls the batch `unavailable`, where promise 21 says that the host is `open`.

**Cause.** `lackOf` says that a batch is awaited when its holders and the silent servers make four.

**Why no rule can tell.** With k holders, a rebuild sees k servers that have the batch, six that deny it, and 4-k that are silent. Two histories give exactly that:

1. The batch reached only the k holders, and was never saved. The silent servers are down, and nobody lies. Promise 21 demands `open`.
2. The batch was saved. Its seven receipts came from the k holders, the 4-k silent servers, which are honest and have crashed, and three liars who now deny it.
   The host died before it could seal that. Promise 3 demands `incomplete`, since saved entries are missing.

**What is left to try.** Nothing that we know of. One of the two promises has to fail here, and `incomplete` is the answer that hides no loss.

**Test.** `TestAnUnsavedBatchLeavesAHostOpenWhileSevenServersAreReady`. Expected to fail.

**Found by** someone whom this entry did not record when it was written.

**In detail.** An unsaved batch makes a rebuild `incomplete`, with no liar, if its holders and the servers that are down make four. This is [a limit of what can be known](unsaved-batch-is-incomplete.md).
