# A server's word spoke for a batch whose rival it also held

Fixed.

**How it showed.** A server took a host's checkpoint and batch. Seven others saved a rival from a copy of that host, and repair brought it to the first. That server would now refuse
the batch a receipt, but it still listed it in answer to a challenge (R36). Seven such words save an item. So a host with seven receipts, one of them from a lost disk,
could have called a batch saved that a saved checkpoint overrules. The test shows the false word. The whole attack was only reasoned.

**Cause.** A word listed what was held, without the search for rivals that precedes a receipt (R9).

**Fix.** The answer to a challenge lists nothing if any of the epoch has a rival, in that epoch or in a neighbouring one (`StreamState.AnswerChallenge`). The host then offers the item again,
and is shown the rival (R7). The words by which a host keeps the margin (R31) save nothing, and are as they were.

**Cost.** A challenge is no longer answered on its connection's goroutine. It looks at the neighbouring epochs, as a checkpoint does. That has not been measured on a fleet. No format has changed.

**Test.** `TestAChallengeIsNotAnsweredForWhatHasARival`.

**Found by** someone whom this entry did not record when it was written.
