# `watch` left out a host on the word of servers that were catching up

Fixed.

**Found by** an independent tester.

**How it showed.** Three servers had missed a host's only run, a fourth had an empty disk, and three were down. `watch --once` exited with 0 without that stopped host, and `usage` said that the servers hold nothing of it. That breaks promise 81.

**Cause.** Every server that was past starting counted as a vote against the host.

**Fix.** A host that under four list is reported if one server shows its checkpoint, none shows a cut of that life, and it is dark by its own signatures. `usage` exits with 3 for a life that only some list.

The first fix made the watcher blind unless seven lists said `ready`. Its test passed, but the real programs still showed the bug: a server is `ready` once it has all that repair can get.

The second took any checkpoint of the life. An independent tester showed that a liar could then list an expired host at an epoch for which nobody sends the cut.

**Cost.** One more question in a look in which some host is in under four lists.

**Test.** `TestServersThatAreBehindHideNoHostFromAWatcher`, `TestLiarsCannotShowAWatcherAHostThatHasExpired`.
