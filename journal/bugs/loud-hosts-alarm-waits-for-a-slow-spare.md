# A loud host's alarm waits for a slow spare

Open.

**Kind.** Writes can stop.

**Effect.** While honest saves take over 120 ms, a hostile main relay can hold a flushed entry for some seconds, if its host has over 16 KiB unsaved.

**Breaks.** 55.

**Shown by.** `TestAHostileRelayCannotHoldALoudHostsAlarmBackWhileTheSpareIsSlow`.

**How it showed.** In the model of a host's routes, honest saves took 140 ms. An alarm behind two batches waited for 2.7 s.

**Cause.** A slow spare gets one offer, and then rests. An alarm ended only one such rest. An alarm with little before it is now exempt.

**What is left to try.** To exempt all alarms would send most of the loudest hosts' batches twice, over links that are full already. [The journal](../declined-hedges.md) has the price of each choice.

**Found by** a search for the bytes that flushes put on a full link.
