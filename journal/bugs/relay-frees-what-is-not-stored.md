# A relay freed shares that a server had only pulled, or had passed over

Fixed.

**Found by** an independent tester.

**How it showed.** Entries were saved while three servers were down, and the site of four was then destroyed. The three returned, and pulled the relays' backlogs, but stored nothing, since they heard only five peers.
A clean restart of them then lost all 400 entries, in 3 of 3 runs. The backlog read zero, and so did the count of dropped bytes.

**Cause.** Nothing was answered to a portion, so the relay took the last pull for the end. The server also passed over shares in silence: for lack of room, for a life that was held back, or for a retired signer.
And the relay dropped a file after an hour, or after one failed read.

**Fix.** The server pulls only what it can check, and says after its sync whether it has all of a portion. The relay keeps any other file, and offers it again. With five peers a server takes seven receipts.
[The decision](../backlogs-and-a-lost-site.md) lists every way in which a share was dropped, and those that stay.

**Cost.** The replay's messages change, so relays and servers of different releases replay nothing. Each portion takes one more round trip and a sync. A relay's disk can hold a server's shares for the retention, and no longer for an hour.

**Test.** `TestARelaysBacklogSavesWhatALostSiteHeld` in `emitter`; `TestWhatWasPulledAndNotStoredIsKept`, `TestAShareThatWasLeftOutIsOfferedAgainAndHoldsUpNoOther` and `TestSharesAreKeptForTheRetentionAndNoLonger` in `internal/relay/backlog`;
`TestAReplayIsCalledStoredOnlyOnceItIsSynced`, `TestAServerWithoutRoomHasTheRelayKeepItsShares` and `TestAServerThatHearsFivePeersTakesSevenReceiptsAndNoFewer` in `internal/server`.
