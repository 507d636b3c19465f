# Questions could take a server past its memory limit

Fixed.

**How it showed.** Three liars, or one grant, took a server to twice its limit with questions for outlines or shares.

**Cause.** A read holds a chapter's pieces, uncharged, while its answer is paced. Only a peer's fetches took one of the caller's places.

**Fix.** Every answer that reads indexes or records takes a place: fetches, outlines, statements, heads, sizes of epochs, and a question of many parts as a whole.
A peer or a grant has four places of each of three kinds, so that a quick read never waits for a slow one. All grants together share one more place
for each 32 MiB of the server's memory. A chapter's pieces are allocated at once, which leaves less to the collector.

**Cost.** A rebuild has at most 28 reads under way on a server with the least memory, and 12 while another grant has all the spare places. Its other questions wait.
A peer has at most four questions for outlines under way, and four of many parts.

**What is left.** The liars still take the heap up to the collector's limit, and the server to about 395 of its 512 MiB. With `GOMAXPROCS=32` on three busy cores it reached 527 and 530 MiB
in two of five runs, one of them after that last change. Probably the collector falls behind there, but that has not been confirmed. With as many threads as cores, four runs of four stayed below 400.

**Test.** `TestLiarsCannotTakeAServerPastItsMemoryByAskingForOutlines`, `TestAGrantCannotTakeAServerPastItsMemoryByAskingForOutlines`,
`TestAGrantCannotTakeAServerPastItsMemoryByFetching` and `TestOneGrantTakesOnlyTheSparePlacesFromAnother`.
