# Two rare cases kept a registrar's host `open`

Limit. [The limits](../../docs/limits.md#what-cannot-be-told-apart) state it, and its test demands the answer that is true of both histories.

**Effect.** If one life of a host saved nothing, and the authority has closed its number with `stop`, a rebuild of the whole host stays `open` for good.

**Breaks.** 21.

**Shown by.** `TestANumberThatWasUsedUpLeavesOnlyTheTimeBeforeItsStopOpen`.

**Evidence.** An independent tester showed it on the programs, in plain use.

If a life saved nothing and the authority has closed its number, the whole host stays `open`. So does a window that begins before that `stop`, or within 190 s of it. Later windows are not affected. The second case below is fixed.

These two histories give the same statements and the same order:

1. Life 1 reaches under seven servers and saves nothing. It is stopped, and the host goes on as life 2.
2. Life 1 saves the break-in, and is stopped. More than three servers then erase it.

The second must not be `intact`, since a hole before a proven entry is found however many servers lie. And `open` is true of the first, whose host may have accepted entries.
This holds because a `stop` says nothing of a life's end. An order that rested on seven servers' signed word that they hold nothing could tell the two apart, but would be a new format. Someone who did not write this has checked the argument, by reading.

**Such an order would not help.** With ten honest servers, these two give the same answers to any question:

1. Life 1 is enrolled, and never starts.
2. Life 1 starts while an intruder has cut it off, seals the break-in, and is wiped.

In the second, sealed entries are missing from a stream that crashed, so promise 19 forbids `intact`, and promise 21 asks for `open`. The life in the first has not stopped cleanly either.

**The second case.** Under four servers held a checkpoint that was later than the retirement, which voids that. `registrar retire` did not notice it, so repeating that did not help.
It now gives notice again whenever a server shows such a checkpoint. 38bbc994 did so for a notice, and missed a retirement that the authority had confirmed. The order stays, so the life expires when it would have.

**Tests.** `TestANumberThatWasUsedUpLeavesOnlyTheTimeBeforeItsStopOpen` in `rebuild` has the honest answer.
`TestRetiringAgainCoversACheckpointWhoseHoldersWereAway` and `TestRetiringAgainCoversACheckpointThatIsLaterThanTheOrder` in `internal/server` have the second case.

**Found by** attacks on registrars and retirement.

**An independent tester checked the argument,** by reading. It is sound.
