# Questions could take a server past its memory limit

Fixed.

**How it showed.** Three liars, or one grant, took a server to twice its limit with questions for outlines or shares.

**Cause.** A read holds a chapter's pieces, uncharged, while its answer is paced. Only a peer's fetches took one of the caller's places.

**Fix.** Every answer that reads indexes or records takes a place: fetches, outlines, statements, heads, sizes of epochs, and a question of many parts as a whole.
A peer or a grant has four places of each of three kinds, so that a quick read never waits for a slow one. All grants together share one more place
for each 32 MiB of the server's memory.

That was not enough. Each read still held over 4 MiB for a thief's chapter, and left five times as much to the collector. At 2 GB a second, a collection that was held up
for a moment let the server reach 530 of its 512 MiB. With all three kinds of question at once, three liars took it to 573. So now:

- A chapter of many pieces is read 32 epochs at a time, and a large index is decoded piece by piece.
- Reads use the memory of earlier ones again. Nothing is kept for each processor, or past a collection.
- A connection keeps its buffer for the length of a long answer.
- A server whose heap may have at most 2 GiB collects when that has doubled, and not tripled.

The places also undid a defence. A rebuild or a repair keeps one of its questions for another host, but a thief's slow reads took all the places on the server, and that question
waited behind them until it was given up. So a caller has two more places of each kind, for hosts of which it is reading nothing else.

**Cost.** A rebuild has at most 32 reads under way on a server with the least memory, and 16 while another grant has all the spare places. Its other questions wait.
A peer has at most six questions for outlines under way, and four of many parts. The index of a thief's or a loud host's chapter is read up to eight times in one answer.
A small server collects twice as often. Three stolen hosts can still make another's large read wait until one of theirs has ended.
For what many grants can do, see [that bug](many-grants-take-memory.md).

**Test.** `TestLiarsCannotTakeAServerPastItsMemoryByAskingForOutlines`, `TestLiarsCannotTakeAServerPastItsMemoryWithAllKindsOfQuestion`, `TestAGrantCannotTakeAServerPastItsMemoryByAskingForOutlines`,
`TestAGrantCannotTakeAServerPastItsMemoryByFetching`, `TestOneGrantTakesOnlyTheSparePlacesFromAnother`, `TestAChapterOfFragmentsIsReadInSections`, `TestListingFragmentsAgainLeavesLittleToTheCollector`,
`TestALongAnswerGrowsItsBufferOnlyOnce` and `TestSlowListingsOfAThiefLeaveAPlaceForAnotherHost`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
