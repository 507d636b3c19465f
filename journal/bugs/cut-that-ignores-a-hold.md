# A restored authority's cut deleted what was on hold

Fixed.

**How it showed.** An authority that had forgotten a hold signed cuts, from answers that were older than the hold. `expire publish` refused them, but any host could hand
them to a server, which then deleted what its own cluster file held. One liar could also show such a cut to a rebuild, which then left those entries out.

**Cause.** A cut did not say which holds its signer knew.

**Fix.** A cut names the cluster file under which it was signed. If another file holds its host, the cut is contested, and a server or a rebuild obeys it only once
four servers show it (`expiry.Showings`). Cuts that were obeyed before the hold pass that way. What remained was that [a hold protected nothing](hold-on-three-servers.md) until
[seven servers have it](cut-just-after-a-hold.md). If one honest server obeys the cut first, three liars can take it to all.

**Cost.** The format of a cut changes, in the store too: it has 33 bytes more. While a hold is in force, a server that lacks older cuts fails its first comparison with up to three peers, and a rebuild needs four
servers to show them. If one to three servers obey a cut and the others get the hold first, those others no longer count their lists, as if they were down. That lasts until their disks are replaced or the hold is released.

**Tests.** `TestNoServerDeletesWhatItsOwnFileHoldsForACutThatIgnoresTheHold`, `TestThreePeersCannotSpreadACutThatAHoldContests`,
`TestAWipedServerGetsTheCutsFromBeforeAHold` and `TestARebuildObeysAContestedCutOnlyIfFourServersShowIt`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
