# Relays that all save a little hold a batch for minutes

Open.

**Kind.** Writes can stop.

**Effect.** If all relays save a host's stream more slowly than it writes, a batch can wait for about four minutes before the host calls the servers.

**Shown by.** `TestRelaysThatAllSaveALittleCannotHoldABatchForMinutes`.

**Cause.** Each save puts the stall off by one more spread, and a batch may wait for two such times. In the model, forty relays that saved at a third of the host's pace held one for 112 s.

**Why it is no limit.** Such relays look like overloaded servers, so [some wait is needed](hung-relays-stop-a-running-host.md). But that argument asks for one spread, and not for four.
