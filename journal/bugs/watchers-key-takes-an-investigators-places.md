# A watcher's key has an investigator's places at a server

Open.

**Kind.** Security.

**Effect.** A watcher's key is always online, yet whoever steals it can take as many places at a server as an investigator can. It opens no entry.

**Shown by.** No marked test yet.

**Found by** a review.

**Evidence.** It was only read, in [the watcher's design](../watch.md).

**Cause.** Servers give the same places to every grant, with or without entries.

**What is left to try.** Give grants without entries a smaller share of their own. No fix has been tried.
