# A log that is followed by a link of another name can be read twice

Open.

**How it showed.** With `--follow logs/web --follow other`, where `other` was a link to `logs/web-2`, a line of `web-2` was in the stream twice, with no finding. Nothing was lost. With the file's own name in place of the link, it is read once.

**Cause.** A name is left to another follower only if it fits the last name of that one's path as it was given. So the follower of `web` takes `web-2` for a rotated file.

**What is left to try.** No fix has been built. Each follower could tell the others which files it has open. To resolve the other paths at each listing would let one file system that hangs hold up every follower.

**Test.** `TestALogThatIsFollowedByALinkOfAnotherNameIsReadOnce`, which is expected to fail.

**Found by** a tester who attacked the fix for [links to a folder](bug-followed-logs-behind-different-links.md).
