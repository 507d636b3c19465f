# Questions can take a server past its memory limit

Open.

**How it shows.** Three liars, or one grant, took a server to twice its limit with questions for outlines or shares.

**Cause.** A read holds a chapter's pieces, uncharged, while its answer is paced, and not every read takes one of the caller's places.

**What is left to try.** No fix has been built yet. Every read of the store should take such a place.

**Test.** `TestLiarsCannotTakeAServerPastItsMemoryByAskingForOutlines`, `TestAGrantCannotTakeAServerPastItsMemoryByAskingForOutlines` and `TestAGrantCannotTakeAServerPastItsMemoryByFetching`. Expected to fail.
