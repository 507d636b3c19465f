# A purge frees nothing of a log that there is no room to rewrite

Open.

**Kind.** Writes can stop.

**Effect.** If another program has taken a server's reserve, and all of a flood is still in its logs, a purge frees no room. Writes stay stopped until some other room is freed. Nothing is lost.

**Shown by.** `TestAPurgeFreesAFloodThatIsStillInALog`.

**How it shows.** Ten real servers each had a tmpfs of 96 MiB. A flood put 64 MiB into each one's log, which then had no room to be rewritten, and another file took the last byte.
A purge of nine tenths of the flood freed nothing in 65 s. Once that other file was removed, all ten recovered by themselves, with 92% free.

**Cause.** A purge punches holes only in segments. A log loses its purged records when it is rewritten, and that takes room for what stays.
On a disk of real size, most of a flood that fills it is in segments.

**What is left to try.** To punch holes in a log too, which a start would then have to tell from damage.

**Test.** `TestAPurgeFreesAFloodThatIsStillInALog` in `internal/server/store` is expected to fail.

**Found by** [the independent check of the known losses](../checks-of-the-known-losses.md).
