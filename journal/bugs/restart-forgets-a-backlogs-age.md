# A restarted host forgets how old its backlog is, and blames its relays

Open.

**Kind.** Writes can stop.

**Effect.** A restart sets the age of the oldest unsaved entry back to nothing, which clears `ShardWitnessEntriesUnsaved` for a while. If the backlog takes over half a minute to save, the host then leaves relays that work, and calls the servers itself.

**What to do.** Go by the unsaved bytes after a restart.

**Breaks.** 97.

**Shown by.** `TestTheAgeOfTheOldestUnsavedEntryOutlastsARestart`.

**Found by** an independent tester.

**Evidence.** The metric fell from 81 s to 1. The host logged "no relay saves anything" after 34 s in one run, and after 62 in another.

**Cause.** `leftUnsaved` dates every item by the start. So the oldest item's wait grows by a second each second, however fast the backlog shrinks.

**What is left to try.** Date an item from its header, and grant the relays' pardon at the start.
