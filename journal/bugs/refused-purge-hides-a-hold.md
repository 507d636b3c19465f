# One server could hide all that was on hold, with a purge that the others had refused

Fixed.

**Found by** a tester who attacked the fix for [a suspended purge](suspended-purge-is-not-refilled.md), after a lead from a tester of the operator's tools.

**How it showed.** Nine servers had a legal hold on a host. A restored authority had forgotten it and signed a purge, which they refused. One server showed that file.
Until a join, every rebuild gave none of the host's 30 entries, and called them purged. That breaks promises 2 and 50.

**Cause.** A rebuild honoured the purges of every branch, and the holds of none.

**Fix.** A rebuild takes each order as a join of the files that it knows would leave it. So it returns what another branch holds, and still reports the life as purged. The specification and the Python verifier say the same.

**Cost.** The rule of evidence has changed for bundles with both a purge and a hold or a join that suspends it. A hold that is first shown after a life was begun does not lift an order in that rebuild.
One server that shows a forgotten hold has an order that all others have obeyed reported as suspended, and what it took as `truncated` too, just as after a join. The verdict is `damaged` either way.

**Test.** `TestThePurgeOfOneBranchHidesNothingThatAnotherHolds` in `rebuild`.
