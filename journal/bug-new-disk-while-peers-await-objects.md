# A new disk says that it lacks nothing while its peers' objects are missing

Open.

**Found by** a tester who attacked the fixes for missing objects, from another tester's lead.

**How it shows.** The remote objects of seven servers are moved away, and the disk of an eighth is replaced. That server holds nothing, and `status` shows it as ready and behind in nothing. That breaks promise 39,
though only far beyond the margin of three faults. The summary still says that saved entries are at risk, `status --wait` fails, and a rebuild is `incomplete`. Once the objects are back, the server refills by itself.

**Cause.** A server counts towards the margin unless four peers could hold something that it lacks (R24). A peer's list leaves out what its missing objects had, and does not say so.

**What a fix needs.** The lists have to show what is awaited apart from what is held, and the margin has to count both. That changes the protocol between servers, and has not been tried.
A mere flag that a peer awaits something would also take the servers that hold everything out of the margin.

**Test.** `TestANewDiskIsOutOfTheMarginWhileItsPeersAwaitWhatItLacks` in `internal/server`, expected to fail.
