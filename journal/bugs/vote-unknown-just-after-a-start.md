# A server that had just started did not know its own votes

Fixed.

**Found by** `TestARefillCopiesAVoteThatFourPeersHaveEvenBesideARival`, once, under the race detector.

**Cause.** A server writes the votes that it finds at a start again, since a crash may have kept them from being synced. Until then it listed them, but told a peer that asked about one that it could not say.
The test asks at the very instant of the start, so the answer depended on which goroutine ran first. It erred on the safe side. But a server that cannot write would have kept its peers' lives unsettled.

**Fix.** It vouches for every vote that it lists. The asker only copies the vote (R16), which needs an honest server to have checked the offer, and no sync. An echo still waits for the sync.

**Test.** `TestAVoteFromTheFileIsVouchedForAsSoonAsItIsListed` in `internal/server/ledger`.
