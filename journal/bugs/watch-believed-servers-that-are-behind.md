# `watch` left out a host on the word of servers that were catching up

Fixed.

**Found by** an independent tester.

**How it showed.** Three servers had missed a host's only run, a fourth had an empty disk, and three were down. `watch --once` exited with 0 without that stopped host, and `usage` said that the servers hold nothing of it. That breaks promise 81.

**Cause.** Every server that was past starting counted as a vote against the host.

**Fix.** A life that under four list is passed over only beside seven servers that say `ready`. Otherwise the watcher says that it cannot see. `usage` exits with 3 for a life that only some list.

Taking a host on one signed end was weighed and dropped: liars could then raise an alert for any host that has long expired. Counting only ready servers would blind the watcher for all of a refill with one more server down.

**Cost.** None.

**Test.** `TestServersThatAreBehindHideNoHostFromAWatcher`.
