# A join dropped a hold that a restored authority had placed again

Fixed.

**Found by** an independent tester.

**How it showed.** A hold was placed and released. The authority was restored from before the release, and placed it again. `join` took the servers' file without a word, and expiry deleted the held entries. A retention went the same way. That breaks promises 46 and 50.

**Cause.** The authority found nothing to change, or signed the very bytes of the forgotten file. The servers' file therefore included its own, and counted as later.

**Fix.** Until it has joined, a restored authority's hold or retention always makes a new file, which has an empty revocation with a random ID. That is a branch, and a join keeps the holds of both branches and the longer retention. Every release reads such an order.

**Cost.** Until the join, which leaves that order out, repeating such a change signs a new version each time.

**Test.** `TestAJoinKeepsAHoldAndARetentionThatWereOrderedAgain` in `internal/authority`.
