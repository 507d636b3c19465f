# A rotation during a start made it give up a file that was still there

Open. Part of it is fixed.

**Effect.** If a log is rotated around a stop or a start of an overloaded emitter, one file can rarely go unread. There is a `lost` finding, but it may name only the pattern.

**Breaks.** 10.

**Kind.** Lines can be lost before they are sealed.

**How it showed.** A log was rotated just as the emitter started. The rest of one file was never read, and a `lost` finding called it removed.

**Found by** `TestHistoriesOfFollowedLogs`.

**Cause.** A start searched for its moved files once, and opened them later by the paths that it had found.

**Fix.** A file counts as gone only if the search itself has missed it. One that has moved since is searched for again, and so is a folder that changes while it is read.

**What is left.** One of about 3,000 later histories, on an overloaded machine, lacked a file that had been `app.log.1` at the start. The cause was not traced.
A guess is that a shared listing from the middle of the renamings passed for current.
Under a far greater load, five more histories each lacked one whole file, of four kinds of rotated name. Three had no finding under the log's own name.
In some the file was made long after the emitter said that it was reading, so the start may not be the only cause.
At a load of about 250, two of about 4,000 histories lacked a file, both under a pattern.

**Shown by.** `TestHistoriesOfFollowedLogs`, with its second seed.
