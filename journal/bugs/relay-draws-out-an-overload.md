# After a long overload, a hostile main relay can stay slow for up to 30 s

Fixed.

**How it showed.** In the model of a host's routes, saves took three seconds for 40 s. Then the servers were quick again, but the main relay went on as before. Batches still waited for six seconds, where one hedge should be the most.

**Cause.** A spare that has been slow for long [rests for long](../overload.md#a-rest-that-a-hostile-relay-could-use), and so does not show that the servers are quick again. A flushed entry ends the rest.

**Fix.** The spare rests for at most two seconds before a hedge that it [may decline](../declined-hedges.md), since such a hedge costs overloaded servers nothing. Short rests alone kept a crowd of hosts from recovering in time.

**Test.** `TestAHostileRelayCannotDrawOutALongOverload` in `internal/host/outbound`.

**Found by** someone whom this entry did not record when it was written.
