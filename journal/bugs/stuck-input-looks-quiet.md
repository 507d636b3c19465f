# An input that was stuck looked like a quiet one

Fixed.

**How it showed.** The file system of a followed log hung for 110 s, as NFS does when its server is away. A window in which 40 lines were logged was
intact and empty, and no note was ever sealed.

**Found by** a tester of the clients and connectors.

**Cause.** An input had to say that it was held back, and one that is stuck says nothing. The watch also ended when `emit` gave up on a stop, although
a stuck input kept the emitter, and its epochs, running.

**Fix.** The burden is turned round. An input is held back unless it has shown life since the last look: a follower by finishing a step, a journal by checking its
progress or taking a record from the `journalctl` that follows, and a listener or a pipe by waiting for its senders. The watch lasts until every input has returned, and waits for no log.

**Cost.** A journal that spends over ten seconds on late records now gets an `unreadable` note, since its new records do wait meanwhile. A call that hung
still kept `emit` from exiting, which has [a fix of its own](hung-file-system-holds-a-stop.md).

**Tests.** `TestAnInputThatIsStuckIsNotRecording`, which also checks that idle inputs get no note, and `TestAnHonestJournalIsNotHeldBack`.
