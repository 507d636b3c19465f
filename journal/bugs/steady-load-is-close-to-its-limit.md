# The scale model's steady load is close to its limit

Open.

**Kind.** The tests can miss a bug, or fail by chance.

**Effect.** `TestTheDoublingFitsTheLinksOfSevenServers` allows the fullest link 310 MB/s in one second of steady load, and the model takes 299 to 311. So a change that adds nothing to the link can make it fail.

**Shown by.** No marked test, since it is that test itself, and only at some commits.

**Found by** a whole run of the tests at 19105ada, in which no other job failed.

**Evidence.** The first three seconds had 300, 303 and 311 MB/s. The times to saved were within their limit.
On the runtime that repeats, that second had 309 at bea09a6b, passed at 4d376370, and **had 311 at bafda6fe.**
We counted that run's frames by kind. For the average of the seven links, that second has 283 MB/s of shares, 9 of echoes and 3.5 of checkpoints, and no list. We had suspected the lists, which come every third second.
Without the doubling, five seconds had 297, 300, 303, 309 and 302, and the fourth was one with lists.

**Cause.** It is not traced. The hosts and relays start at random times. The test now [goes the same way every time](../rates-that-repeat.md), with the same limit, and each change to the product draws those times anew.

**What is left to try.** Find why the fullest link has 15 MB/s more than those frames, of which some is TLS. Or make each share's offer smaller.
