# One large entry on a narrow link stops a host

Fixed.

**How it showed.** A host with 192 kbit/s emitted an entry of a million bytes. Nothing was saved in 12 minutes, while it sent seven times the bytes that were needed.

**Cause.** Servers unload an open epoch after 90 s without a record, although a share of it may still be arriving. They refused that share for want of its checkpoint, and the host sent both again, which took as long.

**Fix.** A share whose epoch was unloaded only for idleness loads it again. A longer time would only have moved the limit. After a loss, or when memory is short, the checkpoint is still asked for.

**Cost.** One look at the indexes, which the repeated checkpoint took before.

**Test.** `TestAShareIsTakenHoweverLongAfterItsCheckpointItArrives` in `internal/server`.

**Found by** an independent tester.
