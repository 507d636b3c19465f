# Relays that all save a little hold a batch for minutes

Fixed.

**How it showed.** In the model, forty relays that saved at a third of the host's pace held a batch for 112 s. By the rules, about four minutes were possible.

**Cause.** Each save put the stall off by one more spread, and a batch could wait for two such times.

**Fix.** A host now also goes by its oldest batch's wait, and calls the servers before that has grown by 66 s (R45).

**What remains.** Relays can first [play an outage](hung-relays-stop-a-running-host.md) of up to 66 s, and then servers that are slow on their return. So the worst wait is 132 s.
[Without that allowance](../judging-relays.md), a third to two thirds of an honest fleet went direct after an outage of 30 or 50 s.

**Test.** `TestRelaysThatAllSaveALittleCannotHoldABatchForMinutes` and `TestRelaysCannotAddOneWaitToAnother`.
