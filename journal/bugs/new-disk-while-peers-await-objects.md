# A new disk said that it lacked nothing while its peers' objects were missing

Fixed.

**Found by** a tester who attacked the fixes for missing objects, from another tester's lead.

**How it showed.** The remote objects of seven servers are moved away, and the disk of an eighth is replaced. That server holds nothing, and `status` showed it as ready and behind in nothing. That breaks promise 39,
though only far beyond the margin of three faults.

**Cause.** A server counts towards the margin unless four peers could hold something that it lacks (R24). A peer's list left out what its missing objects had, and did not say so.

**Fix.** A server that awaits objects works out from their indexes what stretches they had, and sends those after its list. Its peers compare them like the others, and count them among the four for the margin alone.
So a server that lacks such an epoch says that a stream is unsettled. One that holds it at first stayed in the margin only [if it could tell that from memory](whole-servers-doubt-what-peers-await.md). Until the stretches are worked out, the list says that they are unknown, and that peer counts as not heard.

**Cost.** The protocol between servers changes: a server of an earlier release takes such a list for a failure. After each start or loss, a server with missing objects reads their indexes once more.
While four do so, no server counts towards the margin. An epoch that four servers had, and some of them await, keeps those that lack it out of the margin, as it does those that await it.

**Tests.** `TestANewDiskIsOutOfTheMarginWhileItsPeersAwaitWhatItLacks` and `TestOnlyAServerThatLacksWhatItsPeersAwaitIsOutOfTheMargin` in `internal/server`,
`TestAwaitedStretchesAreWhatTheStoreHeldBeforeItsObjectWentMissing` in its `store`, and `TestWhatThePeersAwaitCountsAgainstTheMargin` and `TestTheComparisonIsAsOldAsTheListsThatWhatIsAwaitedNeeds` in `internal/protocol/catchup`.
The function `loseLastEpoch` used to wait until servers that lacked an epoch which four had held said that they held all that was saved. That was this bug, so it now waits for them to say that they may not.
