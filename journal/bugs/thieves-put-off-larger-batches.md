# Thieves who filled the waiting room put off honest hosts' batches

Limit. The room is now shared evenly, and [enough thieves](../../docs/limits.md#saving) still leave each host little of it.

**How it showed.** While stolen hosts filled a server's waiting room, it put off honest batches of over 30 kB. With 512 stolen lives on the smallest server, or 18,000 by default, it put off all. Nothing was lost. Only a test showed it, and it was not tried on the programs.

**Cause.** [The reserved room](thieves-fill-the-waiting-room.md) covered only the first 8 KiB of each life, and was itself bounded. Whoever had come first kept his room for 10 s.

**Fix.** The reserve is gone. When the room is full, the life that holds most has its newest offer put off, in favour of one that would hold less. Lives are compared by powers of two, so equals never push each other out, and finding the largest takes no search. Evicting whatever had waited longest was the other idea. In an outage all offers are hopeless, so that would have a thief's new offers push out a killed host's last ones.

**What remains.** No server can tell a thief's hopeless offer from an honest one in an outage, so it can only share the room out evenly. With 512 thieves on the smallest server, or 18,000 by default, a host is sure of 32 KiB of shares, which is a batch of 128 KiB. With eight times as many, all are too small to give way. An honest host with a large backlog may now have to send its newest batches again, if the room fills.

**Tests.** `TestALargerBatchHasRoomToWaitOnceThievesHaveTakenAllThatTheyCan`, `TestAHostHasRoomToWaitBesideSevenHundredThieves`, `TestEqualsDoNotPushEachOtherOutOfTheWaitingRoom`.

**Found by** a review.
