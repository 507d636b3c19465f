# On Windows, rebuilt entries get the rights of their folder

Open.

**Kind.** Security.

**Effect.** On Windows, the entries and evidence that an investigator writes are meant for their user alone, but the code for that has never been run there.

**What to do.** Write into a folder that only you may read.

**Shown by.** No marked test yet.

**Found by** a review.

**Evidence.** It was only read. The builds for Windows are not tested there.

**Cause.** The files were protected by a Unix mode, which Windows does not apply.

**What was tried.** `durable.OpenPrivate` now creates each such file, keys included, with an access list for its user alone. It compiles for Windows.
Wine 8 cannot start a program of this version of Go, so no test has run it.

**What is left to try.** Run `rebuild --out` and `search --out` on Windows, and read the files' lists with `icacls`.
