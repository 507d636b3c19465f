# `rebuild --all` waits for whatever else writes to its file system

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** `rebuild --all` syncs the whole file system of its folder, so other programs' writes can hold it up for over a minute. Give it a file system of its own.

**Breaks.** 43.

**Shown by.** No marked test yet.

**Found by** `TestFleet`, which then lost its limit of a minute.

**Evidence.** It showed on the programs: three rebuilds had read their entries within seconds, and [ended together up to 76 s after they began](late-saves-grow-a-backlog.md). The cause is inferred.

**Cause.** [One `syncfs`](../many-hosts-at-once.md) takes the place of three syncs for each host.

**What is left to try.** Sync only the rebuild's own files, many at once, and restore the test's limit. No fix has been tried.
