# A link in a log's folder could put another file into the stream

Fixed.

**How it showed.** Whoever may write in that folder linked the log's name to a file that the emitter's user may read. Its lines were sealed as the log's, and investigators could read them. Only the host's keys and spool [were refused](link-to-the-keys.md).

**Cause.** A follower went by any link, since many honest logs are links.

**Fix.** After it has opened a file, the follower walks the path from one open folder to the next, and has to arrive at that same file. Each link on the way must belong to root, to the emitter's user or to the file's owner, all of whom can read the file anyway. Otherwise the input is `unreadable`. The links in `/var/log/containers` are root's, and a daemon's link to its current log is its own.

**Cost.** An honest link of a third user, such as one who deploys a program, has to be given to root with `chown -h`. The warning says so. Hard links are left to the kernel's `fs.protected_hardlinks`.

**Test.** `TestALinkInALogsFolderCannotPutAnotherFileIntoTheStream` and `TestWhoseLinksAreFollowed`. The first needs root or a user namespace. It used to make its link as the emitter's own user, and now makes it as another. Its old demand was wrong: whoever acts as that user can read the file and the host's keys, and could as well copy the file into the log.
And to refuse that user's links would refuse all of root's to an emitter that runs as root, such as those in `/var/log/containers`. `TestALinkOfTheEmittersOwnUserIsFollowed` covers that case.

**Found by** someone whom this entry did not record when it was written.
