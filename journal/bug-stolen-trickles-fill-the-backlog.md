# The trickles of many hundreds of stolen lives fill the backlog of logs

Open.

**How it shows.** Stolen lives write large records whenever they may, and trickles otherwise. In the model of the budget's tests, 400 of them harm nobody. With 600 or 800 the backlog fills,
and an honest trickle is refused at 1 to 4% of all moments. It is offered again, so nothing is lost. This has not been tried with real processes.

**Cause.** Each life may trickle 16 KiB a second into the last part of the backlog, and so many of them come near what the disk rewrites. [Giving half of that part to the large records of quiet lives](bug-floods-delay-a-large-entry.md)
lowered the number that it takes: before, 800 did no harm and 1,200 did. That fix stays, since its bug took only a hundred lives and refused an entry at 95% of all moments.

**What is left to try.** No fix has been built. A further bar for the smallest trickles would only raise the number again. The bars would have to count what is on its way to the disk, so that nothing overshoots them.

**Test.** `TestFloodsThatAlsoTrickleLeaveRoomForAnHonestTrickle`, in `internal/budget`, is expected to fail for 800 lives.
