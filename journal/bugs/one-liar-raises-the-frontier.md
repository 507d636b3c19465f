# One liar put all live writes of a returning server under peer checks

Fixed.

**How it showed.** One peer claimed that a host had got to the last epoch there is. Each new batch of that host then needed a peer check, for as long as the server was catching up with it.

**Cause.** The frontier took the highest claim, and never lowered it.

**Fix.** With each list it falls to the fourth highest claim, where the peers that are not heard count as the highest. A saved batch has four honest holders, so it is never beyond that.

**Cost.** None. While three peers are not heard, one liar's claim still counts.

**Tests.** `TestOneLiarCannotPutAllLiveWritesUnderPeerChecks`, `TestLowClaimsNeverTakeASavedBatchOutOfThePeerChecks`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
