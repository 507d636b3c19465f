# A rival checkpoint at a far number forked all the rest of a life

Fixed. [A long branch can still fork millions of numbers](long-rival-forks-later-epochs.md).

**How it showed.** A thief with a stale receipt has a rival of the host's next checkpoint saved, and lets it start at a number that the host will never reach. The fork covered all numbers up to his, so no later entry of the life was valid.

**Found by** a reviewer, in the cost of [an earlier fix](later-epoch-takes-a-forks-numbers.md).

**Cause.** Any checkpoint with seven receipts counted as one that the host may have saved, wherever it started.

**Fix.** An epoch has at most 2²⁰ entries. So a rival checkpoint that starts further than that, for each epoch since the last checkpoint that stands, is no host's. It is an insertion, and makes no fork (R21).

**Cost.** None for any host's own records. The rule changed in the specification and in both verifiers. No format did.

**Test.** `TestARivalAtAFarNumberDoesNotForkTheRestOfALife`, in `rebuild`.
