# The scale model's steady load can pass its limit by chance

Open.

**Kind.** The tests can miss a bug, or fail by chance.

**Effect.** `TestTheDoublingFitsTheLinksOfSevenServers` allows the fullest link 310 MB/s in one second of steady load, and can fail with a little more.

**Shown by.** No marked test, since it is that test itself, and only at times.

**Found by** a whole run of the tests at 19105ada, in which no other job failed.

**Evidence.** The first three seconds had 300, 303 and 311 MB/s. The times to saved were within their limit.

**Cause.** It is not traced. The test is on a fake clock, but its hosts and relays start at random times. It is unchanged, and so is its limit.

**What is left to try.** Find what the link carries in that second besides the shares, two seconds after three servers have stopped.
