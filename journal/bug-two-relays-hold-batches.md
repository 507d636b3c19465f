# Two hostile relays can hold every batch for seconds

Open.

**How it showed.** In the model of a host's routes, both of its relays answered everything after four seconds, and two further relays were quick. In the second minute a batch still waited for over eight. In the lab, two that dropped half of all batches made the median 4.7 s and the worst wait 13 s.

**Cause.** A host tries further relays at once only when it has stalled (R32), and one that keeps pace has not. Two slow relays look like slow servers.

**What is left to try.** A host could try a third relay now and then while both are slow. Each trial costs the servers a checkpoint, and a whole fleet would do that in each overload. That has not been tried.

**Test.** `TestTwoHostileRelaysCannotHoldEveryBatchForSeconds` in `internal/host/outbound` is expected to fail.

**Found by** someone whom this entry did not record when it was written.
