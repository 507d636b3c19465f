# Thieves who fill the waiting room put off honest hosts' batches

Open.

**Kind.** Security.

**Effect.** While stolen hosts fill a server's waiting room, it puts off honest batches of over 30 kB. With 512 stolen lives on the smallest server, or 18,000 by default, it puts off all. Nothing is lost.

**What to do.** Revoke the stolen hosts. `usage` names the loudest.

**Breaks.** 14, 70.

**Shown by.** `TestALargerBatchHasRoomToWaitOnceThievesHaveTakenAllThatTheyCan`.

**Found by** a review.

**Evidence.** Only that test shows it, and it was not tried on the programs.

**Cause.** [The reserved room](thieves-fill-the-waiting-room.md) covers only the first 8 KiB of each life, and is itself bounded.

**What is left to try.** Let an offer take the room of a life whose offers have long gone unagreed. No fix has been tried.
