# A batch that was never saved, in a lost bucket, keeps a server's statements about its host from counting

Fixed.

**How it showed.** All that was saved had been repaired, and the server still awaited the missing object. It also consented to no cut of that life.

**Cause.** To the store two histories look alike. In one the batch was never saved, and no peer has it. In the other it was saved, three of its holders lie, and the honest ones' objects are away too.

**Fix.** The peers can tell them apart, since one whose object is away says "starting" for that host. The server asks them for their statements and their outlines of that epoch.
If seven are ready and have nothing there, at most three honest servers can have held the batch, so it was never saved. The store then stops awaiting it, and deletes nothing. No message is new.

**Cost.** After each start, the asking begins once repair is done, or with the first question about such a host, whose own answer does not count yet. So `expire ask` may have to be run twice.
The server [still waits](lost-bucket-beside-three-faults.md) while three peers are down, lie, or had the batch too. That is just when it may have been saved.

**Test.** `TestAServerTestifiesAgainOnceSevenPeersDenyWhatALostObjectHad` and `TestAServerGoesOnAwaitingWhatFourMayHaveHeld` in `internal/server`.
`TestAStreamStopsAwaitingALostObjectOnceAllThatWasSavedIsRepaired` in `internal/server/store` used to ask that of the store alone, which cannot know. It now plays the server's part.

**Found by** someone whom this entry did not record when it was written.
