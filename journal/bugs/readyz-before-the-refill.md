# A server passed `/readyz` before its new disk was refilled

Fixed.

**Found by** an independent tester.

**How it showed.** Three of the seven holders of some entries were down. An operator replaced the disks of the other four in turn, and waited for `/readyz` each time. It succeeded within 6 s each time, and all 100 entries were lost.

**Cause.** `/readyz` went by the protocol's state alone. That is `ready` once a server has tried and failed, so that a thief cannot hold up rebuilds. `status`, the metrics and the alerts each had a rule of their own.

**Fix.** A server now states how long ago it was level, which means that it held all that was saved before then. After a start, a pause or a loss that is "never" until its probation has ended for every life.
One file, `status_account.go`, judges a server's answer for the table, the metrics and `/readyz`.

**Not chosen.** Failing `/readyz` whenever a stream is unsettled would make it flicker under load. Changing the protocol's state would let three liars keep honest servers from testifying. So the table can still say `ready`, and then never that the server is behind in nothing.

**Cost.** `/readyz` succeeds only after the probation. Whatever [keeps `status --wait` failing](liars-keep-servers-unsettled.md) now fails it too. There is one new question, `AskAccount`. For an older server, `status` goes by what it did before.

**Test.** `TestAnEmptyDiskIsNotLevelWhileItsHoldersAreAway` in `internal/server`, and `TestTheTableTheMarginAndReadyzAgree` in `internal/cli/operate`.
