# A link in a log's folder can put another file into the stream

Open.

**How it shows.** Whoever may write in that folder links the log's name to a file that the emitter's user may read. Its lines are sealed as the log's, and investigators can read them. The host's keys and spool [are refused](bug-link-to-the-keys.md).

**Cause.** A follower goes by links, since many honest logs are links.

**What is left to try.** No fix has been built yet. Resolve the path one step at a time, and refuse a link whose owner is neither root nor the owner of the file that it leads to. The test would then need a second user.

**Test.** `TestALinkInALogsFolderCannotPutAnotherFileIntoTheStream`. Expected to fail.
