# A log that was followed by a link of another name could be read twice

Fixed.

**Found by** a tester who attacked the fix for [links to a folder](followed-logs-behind-different-links.md).

**How it showed.** With `--follow logs/web --follow other`, where `other` was a link to `logs/web-2`, a line of `web-2` was in the stream twice, with no finding. Nothing was lost.

**Cause.** A name was left to another follower only if it fitted the last name of that one's path as it was given. So the follower of `web` took `web-2` for a rotated file.

**Fix.** Each follower resolves its own path before each listing, and tells the others where it leads. They leave that name and its rotated files alone. A link that its follower would refuse for its owner counts for nothing.
Nobody resolves another's path, so a file system that hangs holds up no other follower's reading.

**Cost.** A follower's start waits until all have resolved their paths, for at most a second. Each listing resolves one path more.

**What that left.** The others go by what they have been told when they list their folder. If a link takes over a second to resolve at a start, or is pointed at a file that another follower has open already, that file's lines can still come twice.
So they can if the link reaches the folder by another mount than the other path does. A note whenever two followers have one file open would cover all three. That has not been built.

**The rest of the fix.** Each open file now has one owner, by device and inode, and the other followers leave it out of their listings. That replaced the table of targets. See [finding files by identity](../files-by-identity.md).

**Tests.** `TestALogThatIsFollowedByALinkOfAnotherNameIsReadOnce`, `TestALinkThatIsMadeToAFileOfAnotherFollowerRepeatsNothingInSilence` and `TestAFileThatTwoPathsLeadToIsReadOnce`.
