# A link in a log's folder puts the host's keys into its stream

Open.

**How it shows.** Whoever may write in that folder links the log's name to the identity's files, and the emitter seals them.

**Cause.** The follower opens whatever a link leads to.

**What is left to try.** No fix has been built yet. It should refuse a file of the identity or the spool.

**Test.** `TestALinkInALogsFolderCannotPutTheHostsKeysIntoItsStream`. Expected to fail.
