# A loud host's alarm waits for a slow spare

Fixed.

**How it showed.** In the model of a host's routes, honest saves took 140 ms. A hostile main relay held an alarm behind two large batches for 2.7 s. That broke promise 55.

**Cause.** A slow spare gets one offer, and then rests. An alarm with over 16 KiB before it ended only one such rest.

**Fix.** Such an alarm now goes at once too. To exempt all of them would send most of the loudest hosts' batches twice, [over links that are full already](../declined-hedges.md).
So one that follows another within ten seconds goes once the main relay has taken one and a half times as long as the spare does. A spare [may now decline that kind](../fewer-second-copies.md), as it may any hedge.

**Test.** `TestAHostileRelayCannotHoldALoudHostsAlarmBackWhileTheSpareIsSlow` and `TestAHostileRelayCannotHoldBackTheAlarmsOfAHostThatFlushesOften`.

**Found by** a search for the bytes that flushes put on a full link.
