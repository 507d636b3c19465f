# A run over the fleet said `intact` when its time for disputed ends ran out

Fixed.

**How it showed.** Seven servers had lost a host's tail, and a thief had left many slow, disputed ends on the distant others. A run over the fleet called that host `intact`, while a rebuild of it alone found the loss. Only a test showed it.

**Cause.** A server whose allowance was used up got [5 s to show all its disputed ends](thief-uses-up-a-distant-server.md), and those that it had not shown by then counted for nothing.
The same mistake was in two more places. A server whose list of heads was late or broke off was not heard at all, and a server that the run went by the list of was never asked for a late end.

**Fix.** The lists and the questions ahead now only save time. An end that was not answered ahead stays a claim, and its host asks for it as it would alone. A server without a whole list is waited for at each host.
A job that runs alone asks for three more ends while it waits for its own, since a server is sure to run four reads.

**What was tried.** To call such hosts `incomplete` would let three liars do that to a whole fleet beside seven honest servers (promise 21), so it was not built.
A fixed second for all the questions ahead left too many of them over: 200 hosts took 27 s, where 20 are allowed. So those go on for as long as they are answered promptly.

**Cost.** Liars who claim more of every host and never answer cost each host about half a second. Up to 4,096 hosts wait side by side, but [with very few `--jobs` that adds up](liars-slow-a-run-of-few-jobs.md).

**Tests.** `TestALongRunHearsALostTailBehindManySlowDisputedEnds` and `TestALongRunHearsALostTailOfServersThatGiveNoList` in `internal/investigate/gather`.

**Found by** a review.
