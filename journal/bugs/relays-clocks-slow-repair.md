# Relays that lie about their clocks can slow repair

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** If most of the relays that are sending lie about their clocks, they slow repair to its least rate.

**Breaks.** 42.

**Shown by.** `TestRelaysThatLieAboutTheirClocksCannotMakeALinkSeemFull`.

**How it showed.** Two of three relays let their clocks run at half speed. After a minute a server took offers to queue for 30 s, on a link with no queue. Repair then gets only its least rate.

**Cause.** A server measures the queue on its link by the times that the relays write into their frames, and believes the median.

**What was tried.** We had the server believe the least of the relays' waits, and not the median. The test then passes, but one relay can hide a queue that all others meet, so that repair crowds out live writes.
`TestOnlyMostOfTheRelaysCanMakeTheTransitLong` fails for that, and the change was taken out again. The two tests give the server much the same times, so no rule that goes by those alone can be right in both.

**What is left to try.** Each [way to check their word](../full-link.md#relays-that-lie-about-the-queue) that we know would disbelieve some links that are truly full, and none was built. The servers' `transit_wait_seconds` shows the lie. Revoke those relays.

**Test.** `TestRelaysThatLieAboutTheirClocksCannotMakeALinkSeemFull` in `internal/server/commit` is expected to fail. `TestOnlyWhatAServerSeesForItselfSlowsARebuild` shows what such a wait does to repair.

**Found by** someone whom this entry did not record when it was written.

**In detail.** If most of the relays that are sending lie about their clocks, they slow repair to the least rate, as if every server's link were full. The servers' `transit_wait_seconds` shows it. Revoke those relays.
Each [way to check their word](../full-link.md#relays-that-lie-about-the-queue) that we know would disbelieve some links that are truly full. (`TestRelaysThatLieAboutTheirClocksCannotMakeALinkSeemFull`)
