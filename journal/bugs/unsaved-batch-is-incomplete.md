# An unsaved batch makes a rebuild `incomplete` with seven honest servers ready

Limit. A rebuild cannot tell such a batch from a saved one whose holders are away.

**How it shows.** A batch that was never saved is on one to three servers, and so many others are down that they make four together. No server lies. The rebuild calls the batch `unavailable`, where promise 21 says that the host is `open`.

**Cause.** `lackOf` says that a batch is awaited when its holders and the silent servers make four.

**Why no rule can tell.** With k holders, a rebuild sees k servers that have the batch, six that deny it, and 4-k that are silent. Two histories give exactly that:

1. The batch reached only the k holders, and was never saved. The silent servers are down, and nobody lies. Promise 21 demanded `open`.
2. The batch was saved. Its seven receipts came from the k holders, the 4-k silent servers, which are honest and have crashed, and three liars who now deny it.
   The host died before it could seal that. Promise 3 demands `incomplete`, since saved entries are missing.

**The honest answer** is `incomplete`, which hides no loss. It breaks promise 21, whose words were for a time narrowed to allow it. Agreement does not change it, since a batch can be agreed and then stored by only a few.

**Test.** `TestAnUnsavedBatchIsAwaitedOnlyWhileSilentServersCouldHaveIt` also demands `open` once one of the servers is back. The earlier, marked test offered a batch to three servers.
Since agreement those store nothing, so it failed only because its host was `intact`.

**Found by** someone whom this entry did not record when it was written.
