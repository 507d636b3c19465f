# `watch` gave up on a backlog after ten minutes, and forgot all at a restart

Fixed.

**Found by** a review, of the code and of the manual's caveats.

**How it showed.** An epoch that came over ten minutes after later ones was never read for events. Nor was the time in which the watcher was being upgraded. Both break the sense of promise 138.

**Cause.** A trail waited at an epoch that four servers had not given, and a timer moved it on in silence. It was kept only in memory. A server also counted as having given an eventful epoch whose checkpoint did not verify.

**Fix.** The timer is gone. A trail keeps up with its life's end, and lists the epochs that it has left unread. Each look asks for 64 of those again. With `--cursor`, which the unit gives, the trails outlast the process.

**Cost.** One more question at each look for a life with a lasting hole, and one file write. Beyond 64 separate holes in one life, the oldest is given up.

**Test.** `TestAWatcherComesBackForALateBacklog`, `TestAWatcherWithACursorRepeatsNoEvent` and `TestAWatcherWithACursorTellsOfTheTimeWithoutIt`.

**Wrong guesses.** We thought of beginning 15 minutes back at each start, which needs no file. That raises old alerts again, and still misses a longer stop.
The first cursor lacked the events of epochs that were still unread, and an independent tester had those repeated after a clean end.
