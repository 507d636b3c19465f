# A rotation during a start made it give up a file that was still there

Fixed.

**How it showed.** A log was rotated just as the emitter started. The rest of one file was never read, and a `lost` finding called it removed.
After the first fix, about one history in 2,000 still lacked a whole file on an overloaded machine, mostly with no finding under the log's name.

**Found by** `TestHistoriesOfFollowedLogs`.

**Cause.** There were two. A start searched for its moved files once, and opened them later by the paths that it had found.
And a start reserves its files by their inodes some time before it opens them. If one was removed meanwhile, the next file of any other log could get its inode.
That log's follower then left it to the supposed owner, and nobody read it.

**Fix.** A file counts as gone only if the search itself has missed it. One that has moved since is searched for again, and so is a folder that changes while it is read.
A claim to a file that is not open holds only for the same birth time, and a removed file is released before it is closed.

**Wrong guesses.** We suspected a shared listing from the middle of the renamings, and studied the histories of the logs that lacked lines. But the removal was in another log's history.
A build with random stalls in its calls showed the loss once in 1,600 histories, with the message that another input reads the file, although no two paths led to one.

**Test.** `TestAClaimDoesNotPassToTheNextFileWithItsInode`. `TestHistoriesOfFollowedLogs` no longer excuses such a loss, and found none in 12,000 histories, of which 1,600 had those stalls.
