# An input that reads nothing looks healthy

Fixed.

**How it showed.** `/readyz` said ready and no metric told of an input that read nothing, although a warning was logged and a note was sealed.

**Cause.** The monitoring knew nothing of the inputs' troubles.

**Fix.** The report that seals an `unreadable` note also marks its input for five seconds, so the stream and the monitoring cannot differ for any kind of input. While one is marked, `/readyz` is 503 and names it, and `shardwitness_emitter_inputs_unreadable` counts it. The alert is `ShardWitnessInputUnreadable`.

**Cost.** An emitter is not ready while it waits for a file, although its other inputs work.

**Test.** `TestAnInputThatReadsNothingShowsInTheMonitoring`, `TestAnEmitterIsReadyOnlyWhileItsInputsAreRead`, and the alert's own in `alerts_test.yml`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
