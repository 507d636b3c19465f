# A server whose clock was ahead withheld key shares for good

Fixed.

**Found by** a tester of the core promises.

**How it showed.** The clocks of four servers were 400 days ahead while a host wrote, and were then set right. `status --wait` passed with the full margin. With three other servers down, a rebuild under a grant of 14 days
called the entry `unavailable`, and a grant of 414 days returned it. After 100 days `expire sign` cut nothing of that life, and said that no seven servers would sign for the same checkpoint.
With one such server, a rebuild from four that include it lacks the entry, and gives no warning about the grant, since that takes four servers' word.

**Cause.** A write is dated by the later of the server's own clock and the fifth latest of its peers'. The date is never revised. Grants (R28) and expiry (R33) go by it.

**What was tried.** Two fixes were built, and both stay out.

- A write is dated at most an hour after the fifth latest peer's clock. Then peers that are behind, or say so, overrule a clock that is right. In `TestARepairedEpochKeepsTheDateThatItHasOnHonestPeers`
  an epoch of today became 400 days old, so that it could be cut at once. `TestAGrantCoversNoEpochThatCameAfterItsEnd` failed too. An early date loses entries, and a late one does not.
- A server stays out of the margin while it holds a date more than a day after the present. `status --wait` then failed in the case above, but the entry was as unavailable as before.
  And `status` said "wipe no disk", although a new disk is the only cure. It would say so until the false date, and fail every runbook that waits for all ten, over entries that a longer grant returns.

**A wrong guess.** This entry said that a date in the server's future cannot be disbelieved, since it may be true, with the clock set back since. But those two histories differ in the time that the host signed into the checkpoint.

**Fix.** A key share is withheld only if both dates are after the grant's end. That alone would let whoever sets back a host's clock, and later one honest server's, read on with an ended grant and three liars.
So a grant is now also in force only if the fifth latest of the peers' clocks says so. The price is that three liars and two clocks that are past a grant's end have the others refuse it too.

**What remains.** If the host's clock was ahead as well, [it takes a grant that ends later](epoch-dated-ahead-is-unavailable.md). [Expiry is still put off](clock-ahead-puts-off-expiry.md).

**Tests.** `TestAClockThatWasAheadForAMomentWithholdsNoKeyShare` and `TestOneClockThatIsSetBackRevivesNoGrant` in `internal/server`. Two older tests let a day or a month pass for the servers and not for the host, which is the very
history of this bug. `TestAGrantCoversNoEpochThatCameAfterItsEnd` and `TestEntriesOutsideAGrantAreNoGap` now let it pass for the host too, and ask for the same as before.
