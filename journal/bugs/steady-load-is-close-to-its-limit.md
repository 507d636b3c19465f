# The scale model's steady load is close to its limit

Open.

**Kind.** The tests can miss a bug, or fail by chance.

**Effect.** `TestTheDoublingFitsTheLinksOfSevenServers` allows the fullest link 310 MB/s in one second of steady load, and the model takes 299 to 311. So a change that adds nothing to the link can make it fail.

**Shown by.** No marked test, since it is that test itself, and only at some commits.

**Found by** a whole run of the tests at 19105ada, in which no other job failed.

**Evidence.** The first three seconds had 300, 303 and 311 MB/s. The times to saved were within their limit.
On the runtime that repeats, that second had 309 at bea09a6b, passed at 4d376370, and **had 311 at bafda6fe.**
Without the doubling, five seconds had 297, 300, 303, 309 and 302. In the fourth, what servers sent in answer to each other rose by a third for half a second, while the relays' bytes stayed level.

**Cause.** It is not traced. The hosts and relays start at random times. The test now [goes the same way every time](../rates-that-repeat.md), with the same limit, and each change to the product draws those times anew.

**What is left to try.** Find which answers those are, and spread them out. We suspect the servers' lists.
