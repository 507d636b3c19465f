# A collapse of writes can outlast its cause

Open.

**How it shows.** With three servers out, a seventh is slow for 10 s. The backlog of 9 s then grows to a minute, although the link has room to work it off.

**Cause.** Hosts hang up on slow connections, and send their whole backlog again at each change of route or connection.

**What is left to try.** No fix has been built yet. It belongs with the other faults of racing routes against each other: what a host sends again should be bounded by what is being saved, a slow route that moves bytes is not dead, and the oldest unsaved item should try every route within a stated time.

**Test.** `TestAFleetRecoversFromASlowSeventhServerWhileItsLoadGoesOn`. Expected to fail.
