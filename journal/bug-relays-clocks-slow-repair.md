# Relays that lie about their clocks can slow repair

Open.

**How it showed.** Two of three relays let their clocks run at half speed. After a minute a server took offers to queue for 30 s, on a link with no queue. Repair then gets only its least rate.

**Cause.** A server measures the queue on its link by the times that the relays write into their frames, and believes the median.

**What is left to try.** Each [way to check their word](full-link.md#relays-that-lie-about-the-queue) that we know would disbelieve some links that are truly full, and none was built. The servers' `transit_wait_seconds` shows the lie. Revoke those relays.

**Test.** `TestRelaysThatLieAboutTheirClocksCannotMakeALinkSeemFull` in `internal/server/commit` is expected to fail. `TestOnlyWhatAServerSeesForItselfSlowsARebuild` shows what such a wait does to repair.
