# Relays that lie about their clocks can slow repair

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** Relays that lie about their clocks can slow repair for 50 s at a stretch, and for a third of the time.

**What to do.** Drain those relays.

**Shown by.** `TestRelaysThatLieAboutTheirClocksCannotSlowRepairForLong`.

**Evidence.** Only tests show it, and it was not tried on the programs. The fix has bounded the harm, and not ended it.

**How it showed.** Two of three relays let their clocks run at half speed. After a minute a server took offers to queue for 30 s, on a link with no queue. Repair then gets only its least rate.

**Cause.** A server measures the queue on its link by the times that the relays write into their frames, and believes the median.

**What was tried.** We had the server believe the least of the relays' waits, and not the median. The test then passes, but one relay can hide a queue that all others meet, so that repair crowds out live writes.
`TestOnlyMostOfTheRelaysCanMakeTheTransitLong` fails for that, and the change was taken out again. The two tests give the server much the same times, so no rule that goes by those alone can be right in both.

**Found by** someone whom this entry did not record when it was written.

**Fix.** A server now [times its link by its peers' pings](../spare-link.md), on which relays have no say. That alone was not enough: on real machines the offers queued in the sockets, where no ping met them.
So the relays are still heeded, for 50 s at a stretch. They earn that back at half the rate, and only while they claim no queue. Liars can thus slow repair for 50 s and a third of the time after that.
A true overload that lasts longer is left to the pings and to the pacer.

**Test.** `TestRelaysThatLieAboutTheirClocksCannotMakeALinkSeemFull` and `TestRepairStandsBackForABacklogButNotForMoreThanAThirdOfTheTime` in `internal/server/commit`.
The first now looks at the wait that repair heeds. The metric and the linger still show the relays' word.
