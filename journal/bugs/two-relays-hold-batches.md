# Two hostile relays can hold every batch for seconds

Open.

**Kind.** Writes can stop.

**Effect.** If both of a host's relays are hostile, they can hold every batch for seconds without losing the host.

**Breaks.** 40.

**Shown by.** `TestTwoHostileRelaysCannotHoldEveryBatchForSeconds`.

**How it showed.** In the model of a host's routes, both of its relays answered everything after four seconds, and two further relays were quick. In the second minute a batch still waited for over eight. In the lab, two that dropped half of all batches made the median 4.7 s and the worst wait 13 s.

**Cause.** A host tries further relays at once only when it has stalled (R32), and one that keeps pace has not. Two slow relays look like slow servers.

**What is left to try.** A host could try a third relay now and then while both are slow. Each trial costs the servers a checkpoint, and a whole fleet would do that in each overload. That has not been tried.

**Test.** `TestTwoHostileRelaysCannotHoldEveryBatchForSeconds` in `internal/host/outbound` is expected to fail.

**Found by** someone whom this entry did not record when it was written.

**In detail.** If both of a host's relays are hostile, they can hold batches for five seconds and more without losing the host. In the lab, two that dropped half of all batches made the median 4.7 s and the worst wait 13 s.
If all relays are hostile, they can make a batch wait for [the time that R32 states](../../docs/protocol/relays.md), again and again: with 40 relays 66 s, and up to about four minutes if they keep saving a little.
That is the price of not sending a whole fleet to the servers in each outage, which a host cannot tell from it. (`TestTwoHostileRelaysCannotHoldEveryBatchForSeconds`)
