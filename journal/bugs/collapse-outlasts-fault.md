# A collapse of writes could outlast its cause

Fixed.

**How it showed.** With three servers out, a seventh was slow for 10 s. Without relays, the backlog of 9 s then grew to 39 s in a minute and a half, although the link had room to work it off in 31.
With relays it was gone after 43 s, but 58 of 60 hosts were then direct, and stayed so.

**Cause.** Hosts hung up on connections that were only slow, and sent all that was open again. Each new route was given seconds of backlog before it had saved anything. And the direct route
raced against the relays, which on a full link it always wins.

**Fix.** [The rules for a stall](../stalls.md) replace that race. A connection is dead only if its bytes do not move. A host that is behind has only as many offers open as its route has earned by saving.
It goes direct only if its relays make no progress, and returns when one saves in good time, however quick the servers are. The same fleet now recovers in about 30 s by relays, and no host goes direct.

**Cost.** A backlog begins with eight offers, and doubles with each round of saves. A relay that takes over 2.5 s for each save carries only [what the host writes in that time](late-saves-starve-a-host.md), and one that takes over 5 s only eight batches.

**Test.** `TestAFleetRecoversFromASlowSeventhServerWhileItsLoadGoesOn`, `TestANewRouteIsGivenABacklogOnlyAsFastAsItSaves`, `TestAQuietHostWaitsLongerForRelaysThatHaveJustSavedLate`,
`TestAQuietHostThatGoesDirectDoesNotGoFromOneLateRelayToTheNext` and `TestAHostReturnsToARelayThatIsSlowerThanTheDirectRoute`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
