# A thief blinds or ends a server's peer checks, and three liars stall them

Fixed.

**How it showed.** A server with a new disk gave a receipt to a rival of a batch that seven honest peers held. One stolen host kept all other hosts from the receipts of a restarted server,
long after he had left. Three liars held up each receipt for ten seconds.

**The cause.** A peer had to prove a rival, and showed only one header, which could be a badly signed decoy. Looking for a proof took up to 16 s for one bid. A question that timed out was
asked again for ever, with all the bids that shared it. And a peer that had once been 50 ms late was left out of the next questions, so liars could choose who was asked.

**The fix.** A peer answers from three outlines at most, with a bare objection. A bid passes once six peers have none, and is put off once four object, or after ten seconds.
Each peer is asked by itself about the bids that are open, so nobody is left out and no peer's stalling holds up another's question. An answer that breaks off counts for nothing, and
that peer's next question has the bids that are still open. A stream's turn has one checkpoint at most.

**What it cost.** The message `Refuted` is now `Objection`, without a rival, so all servers must be upgraded together. A bid that has a rival is put off, and no longer refused with a proof:
a copy of a host learns of the rival from the servers that hold it. While three peers are silent, one that holds a thief's unsigned junk at a position can keep a bid from passing.

**Tests.** `TestARepairedDecoyDoesNotBlindThePeerCheck`, `TestADecoyDoesNotHideASignedRivalFromThePeerCheck`, `TestAThiefsBidDoesNotEndAllPeerChecks` and `TestThreeLiarsCannotStallPeerChecks`.
`TestAnUndecidedBidHoldsUpNoOther` and `TestThreeLiarsHaveNoVetoInAPeerCheck` guard against a rule that is too strict.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
