# Whoever had the week's file could stop a host that had come back

Fixed.

**Found by** a review of [the fix of `expire publish`](expiry-stops-a-returned-host.md).

**How it showed.** A retired host came back after `expire ask`, and the week's file still had the order that stops it. `expire publish` left that out, but anyone else could hand it in. That breaks promise 117.

**Cause.** A server obeyed any signed order, even if it held a later epoch.

**Fix.** A server obeys an order that names a last epoch only once it has all of that life, and holds nothing later. Otherwise it waits until four peers show an order.
So the first honest server to obey has seen for itself that the life was silent. An order of `stop`, and one for a life that is closed already, need no such check.
A new disk cannot judge at first, so it puts off that life's host until it can.

**Wrong guess.** We thought that an order would have to say whether it came from a notice, which changes its format. Four peers cover both cases for which that seemed needed: a lost order of `stop`, and an unsaved later checkpoint.
We also weighed letting any later epoch void an order. One unsaved checkpoint, spread by three liars, would then have let a stopped thief write again.

**Cost.** A server that is catching up, or that holds an unsaved later checkpoint, takes the order from its peers, so `expire publish` exits with 3.
A host that comes back in the very seconds in which its order spreads may still be stopped, as it would be a moment later.

**Tests.** `TestNobodyCanStopAHostWithAnOrderThatItHasRefuted`, `TestThreePeersAndANewDiskCannotSpreadARefutedOrder` and `TestANewDiskDoesNotVoteAgainstAnOrderThatItCannotJudge` in `internal/server`.
