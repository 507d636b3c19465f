# Datagrams that were dropped in a short pause were dated after it

Fixed.

**Found by** an independent tester.

**How it showed.** The emitter was paused for seven seconds, and the kernel dropped 26,361 datagrams in the first. A search of the first three exited with 0.

**Cause.** A refusal is dated by its batch, and a pause of under ten seconds is no finding.

**Fix.** If the socket was last seen empty over two seconds before the drops, the input is also sealed as `unreadable` back to then. A window that ends in that time is `open`, and a later one has the refusal. No format changes.

**Cost.** A flood that keeps the socket full has that finding too, and fails `/readyz`. Drops can still be dated up to two seconds late, as the entries around them can.

**Test.** The case `datagrams-in-a-pause` of `TestALossThatGoesOnIsSealedAsALossEachTime`.
