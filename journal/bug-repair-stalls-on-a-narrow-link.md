# Repair of a large epoch over a very narrow link sometimes stops short of its end

Open.

**Found by** `TestALargeEpochIsRepairedOverAVeryNarrowLink/entries_of_3000`, in the run of `.ci/run` on 00e88661.

**How it shows.** Behind a simulated link of 1 Mbit/s, a server repairs most of an epoch of 40 large batches in about two minutes, and then stores nothing more. After twenty minutes it still lacks three to six of them.
It says truly that it is `catching-up` and how far it is behind, so the margin is right and nothing is lost. That breaks promises 6 and 42.

The case failed in 6 of 87 runs at 00e88661, and in 5 of 87 at fdb66965, so the latest fixes did not cause it.

**Cause.** It is not known. The batches are really missing from the store, so it is no fault of the test's counting. [The earlier fix for this link](bug-large-epoch-on-a-narrow-link.md) is the place to begin.

**What was tried.** No fix. It was found after the last change of code.

**Test.** That case shows it in about one run of fifteen. It is unchanged, and is not marked as expected to fail, so **`.ci/run` fails about that often**. To see it:

    go test -tags slow ./internal/server -count 100 -run TestALargeEpochIsRepairedOverAVeryNarrowLink/entries_of_3000
