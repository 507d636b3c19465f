# One holder's vague list took a saved batch out of the peer checks

Fixed.

**How it showed.** In the tracker, with stretches made by the store's own code. Four honest peers held a saved batch, and three liars claimed less. One of the four had met
a rival in that epoch, and had not read the epoch again. A new disk would then have given a receipt for a rival of the saved batch without asking its peers (R16).

**Cause.** The frontier ends at the fourth highest claim, which takes each honest holder to claim all that it has. But the index of an epoch that is in doubt
is that of the time before the doubt. A stolen host can keep its own stream in doubt.

**Fix.** A stretch with a zero tip is taken to reach the end of its last epoch.

**Cost.** If four peers list a stream so, a server that is catching up checks all offers of that epoch with its peers.

**Test.** `TestAVagueListDoesNotTakeASavedBatchOutOfThePeerChecks`.

**Found by** someone whom this entry did not record when it was written.
