# `watch` had events of only one life of a host, and read an earlier one again from its start

Fixed.

**Found by** an independent tester.

**How it showed.** Once a second life had written, a wipe and a crash of the first were not told. Once the second was revoked, the watcher told 256 old restarts, and a new wipe had to wait behind them. Both break promise 138.

**Cause.** Only the life that spoke for its host had a trail. One that spoke again counted as new.

**Fix.** Every life that four servers list has a trail, for as long as any server lists it. A trail begins by the servers' dates, and passes what a signed cut has taken.

**Cost.** A head and a trail for each earlier life. One that has no news costs no question, so a stolen registrar's lives cost what as many hosts would.

**Test.** `TestAWatcherTellsOfEveryLifeAndOfNoPast` and `TestATailAndAWatcherTellWhatARebuildFinds`.
