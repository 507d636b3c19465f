# With hostile relays and slow servers, a host took too long to go direct

Fixed.

**How it showed.** With two silent relays, and servers that take 3 s for a save, a batch may wait for 29 s. Once old receipts needed fresh words (R36), one waited for 29.5 s,
and the test's limit was raised. That test tries only one value of the host's random turn. With a later turn a batch waited for up to 44 s, even before R36.

**Cause.** There were two. The direct route's rest grew after each slow answer, although it was winning its races and nothing else saved anything. And the relays' silence was
counted only from when the direct route was opened. So if the main relay had just been replaced, the direct route lost its first race against relays that had saved nothing for 11 s.

**Fix.** A direct route that has begun to win rests for at most 2 s (`judge`). The relays' silence counts from when the host began to wait, or from their last save (`FallBack`).
What counts as saved is as it was, and the test has its old limit again. The longest wait is now 25.5 to 28.8 s, according to the turn.

**Cost.** Where overloaded servers are why no relay saves anything, a host whose direct offers do get saved goes direct sooner. It still waits for its turn, has one offer
open at a time, and has to win three races.

**Test.** `TestAHostGoesDirectAlthoughTheServersAreSlow` and `TestAHostGoesDirectInTimeWheneverItsTurnComes`, in `internal/host/outbound`.
`TestAFleetRecoversFromAServerThatWasTooSlow` bounds the cost.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
