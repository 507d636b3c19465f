# Servers that obeyed a contested cut count as down for the others

Fixed.

**How it showed.** Up to three servers obey a cut, and the others get a hold on its host before they meet it. With three such servers and one more down, the other six never became ready.

**Cause.** A peer's list counted only once its cuts were obeyed, since its silence below a cut means nothing (R16). The others must not obey this one.

**Fix.** The list counts, and is taken to put every epoch below the contested cut in doubt, in a way that no comparison clears. For those epochs the peer is then just like one that is not heard.

**Cost.** None. While such peers and those that are down make four, that one life is unsettled, as it must be.
The servers that obeyed have still deleted what is on hold, and with three liars one of them can take the cut to all. That takes a cut which is published before the hold has reached seven servers.

**Test.** `TestServersThatObeyedAContestedCutStillCountForTheOthers` and `TestTheSilenceOfPeersBelowAContestedCutDeniesNothing` in `internal/server`.

**Found by** someone whom this entry did not record when it was written.
