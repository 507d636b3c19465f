# A log that is rewritten between the same ends leaves no finding

Open.

**Kind.** Lines can be lost before they are sealed.

**Effect.** If a followed log is rewritten and grows, with the same first KiB and the same last line read at the same place, the new lines before that place are never read, and no finding says so. Send what matters by syslog or the journal, or use `chattr +a`.

**Shown by.** `TestALogThatIsRewrittenBetweenTheSameEndsIsReadOrNoted`.

**Found by** a reading of the follower.

**Cause.** A `place` knows a file's text only by two samples. This is no impossibility: the file differs from one that was only appended to, and still has the lost lines.

**What to try.** A checksum of all that was read can be kept in memory and sealed in bookmarks. To compare it takes another reading of the file, so that has to be paced, and its note would come late. It must not go into a position, where a thief could test guesses against it.
