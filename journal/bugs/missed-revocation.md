# Four servers that have missed a revocation still open key shares

Limit. Four servers that have missed a revocation, and can reach no server that has it, let that investigator read until the grant ends.

It is fixed for servers that can reach a peer that knows. For four that can reach none, there is no fix that keeps both promises.
Four that also hear three liars count as in touch, and do not call the others first. That gives away no more, since the investigator can reach them through those liars while they are still cut off.

**How it shows.** A site that was down or cut off while a grant was revoked lets that investigator read. It did so even just after its link was back.

**Cause.** A server asked its peers for news only after a start or a pause, and not after it had lost touch.

**Fix.** A server that has not heard six peers in the last three seconds calls all nine when it is asked for key shares, and answers afterwards.
Any six peers include one of any four, so a server that hears six lacks no revocation that four honest servers had three seconds before.
`publish` names the servers that would still open a key share, and says whether they are enough to read.

**Cost.** With four or more of its peers down, a server calls them before it opens key shares for a grant, and again every ten seconds. If they refuse the
call, that takes milliseconds. If they are silent it takes three seconds, so such a rebuild is up to a quarter slower.

**Why the rest has no fix.** Take two histories. In both, four honest servers stop at the same moment, start again later, hear no peer, and are asked by the holder of a grant that has not ended.
In the first, the other six were destroyed, and nothing was revoked. Any four must rebuild, with no further step, so the four must open their key shares.
In the second, the grant was revoked meanwhile, and the six are out of reach. The four have the same disks and clocks as in the first, and get the same messages, since the investigator
need only behave as he would have. So whatever rule they follow, they do the same in both. A longer wait changes nothing, since the six can be away for longer still.
Only something from outside could tell the two apart, such as a custodian's consent or a fresh word from the authority, and that is a further step.
What an operator can do is to put the new file on those servers' disks before they start, and to keep grants short.

**Tests.** `TestASiteThatWasCutOffHearsOfARevocationFirst` is the part that is fixed. `TestAServerThatWakesAloneDoesNotWaitForEver` is the first history. `TestPublishNamesTheServersThatWouldStillObeyARevokedGrant` is the second:
`publish` fails and names the four, they open their key shares, and the first peer that returns ends that.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
