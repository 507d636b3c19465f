# A server vouches for its streams while a file of indexes is being copied in

Fixed.

**How it showed.** Ten servers with `--disk` started while an `.ondisk` file was being copied in. For ten seconds a rebuild said `damaged`, with 50 of 3,050 confirmed entries. After a copy that had broken off, it said `intact`. Nothing was lost.

**Cause.** Files of indexes were left out of [the wait for a copy](intact-while-a-log-is-set-aside.md), since their objects have the indexes too. But the store reads those only after a mend has made the object a stray.

**Fix.** They count like any other copy. No mend replaces one meanwhile, and it is listed anew when its copy ends. An `.ondisk` file without its end counts too, until the store has tried once to make it again from its object. That needs neither a mend nor the log. [A `.remote` file whose copy broke off](intact-before-a-stray-is-read.md) still goes by way of a stray.

**Cost.** A server takes no writes during such a copy, and then verifies the object.

**Test.** `TestIndexesThatAreBeingCopiedInAreAwaited`, `TestIndexesThatAreCutShortAreMadeAgainBeforeTheStoreVouches` and `TestIndexesThatNoObjectCanMakeAgainKeepNoStoreWaiting` in `internal/server/store`.

**Found by** an independent tester.
