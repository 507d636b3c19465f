# On Windows, rebuilt entries get the rights of their folder

Open.

**Kind.** Security.

**Effect.** On Windows, the entries and evidence that an investigator writes get the rights of their folder, so others may be able to read them. Use a private folder.

**Shown by.** No marked test yet.

**Found by** a review.

**Evidence.** It was only read. The builds for Windows are not tested there.

**Cause.** The files are protected by a Unix mode, which Windows does not apply.

**What is left to try.** Create the files with an access list for their owner alone. No fix has been tried.
