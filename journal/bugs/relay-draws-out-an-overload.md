# After a long overload, a hostile main relay can stay slow for up to 30 s

Open.

**Kind.** Writes can stop.

**Effect.** After a long overload, one hostile main relay can go on being slow for up to 30 s.

**Breaks.** 55.

**Shown by.** `TestAHostileRelayCannotDrawOutALongOverload`.

**How it showed.** In the model of a host's routes, saves took three seconds for 40 s. Then the servers were quick again, but the main relay went on as before. Batches still waited for six seconds, where one hedge should be the most.

**Cause.** A spare that has been slow for long [rests for long](../overload.md#a-rest-that-a-hostile-relay-could-use), and so does not show that the servers are quick again. A flushed entry ends the rest.

**What is left to try.** With short rests, the hedges of a whole fleet feed the overload. A question that costs the servers less than an offer might show that they are quick. That has not been tried.

**Test.** `TestAHostileRelayCannotDrawOutALongOverload` in `internal/host/outbound` is expected to fail.

**Found by** someone whom this entry did not record when it was written.

**In detail.** After a long overload, one hostile main relay can go on being slow for up to 30 s. The spare is still resting, and so does not show that the servers are quick again. Each batch can wait for about five seconds meanwhile.
A flushed entry ends the rest. See [the journal](../overload.md#a-rest-that-a-hostile-relay-could-use). (`TestAHostileRelayCannotDrawOutALongOverload`)
