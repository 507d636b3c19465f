# Two hostile relays can hold every batch for seconds

Fixed.

**How it showed.** In the model of a host's routes, both of its relays answered everything after four seconds, and two further relays were quick. In the second minute a batch still waited for over eight. In the lab, two that dropped half of all batches made the median 4.7 s and the worst wait 13 s.

**Cause.** A host tries further relays at once only when it has stalled (R32), and one that keeps pace has not. Two slow relays look like slow servers.

**Fix.** A host whose two relays take over a second, and whose spare has been slow for 30 s, replaces the spare. That costs the servers a checkpoint, as often as a stalled host's trials do.
The two hostile relays are tried again after three minutes, and can then have another 30 s once they have won the host back.

**Test.** `TestTwoHostileRelaysCannotHoldEveryBatchForSeconds` in `internal/host/outbound`. `TestAHostKeepsPaceByRelaysWhoseSavesAreAllLate` shows a host the same history, and forbade any further route. So no host could pass both. It now allows one trial of each relay, and still no call to the servers.

**Found by** someone whom this entry did not record when it was written.
