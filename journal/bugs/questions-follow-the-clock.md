# On a slow machine, a rebuild of all hosts asked many small questions

Fixed.

**How it showed.** `TestRebuildingAllHostsAsksOneQuestionForFifty` failed with 93 questions to one server, where 40 are allowed, and otherwise passed with up to 39. No answer was wrong.

**Cause.** A few small parts left after a lull of 100 ms, or after 0.8 s at the latest, even while the lists that would bring the next parts were still arriving. So the count of
questions grew with the time that the rebuild took. On a simulated machine that needs a millisecond for each part, the busiest server was asked 93.

**Fix.** Such parts now also wait while more than three servers are answering lists, as the fetches of repair did already, for at most a quarter of the patience (`expectsMoreParts`).
Three liars cannot cause that wait. The same simulated machine now has up to 26 questions, and a quick one 13. The test with real processes keeps its limit, and no longer runs beside the other clusters of its package.

**Cost.** Among hundreds of hosts, a step of one host may wait for 2.5 s where it was 0.8. One host alone never waits. What that costs a large rebuild has not been measured.

**Test.** `TestARoundAsksOneQuestionForFiftyHostsOnASlowMachineToo`, in `internal/investigate/gather`.

**Found by** someone whom this entry did not record when it was written.
