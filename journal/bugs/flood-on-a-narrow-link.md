# On a narrow link, a flood of datagrams passed the time between its batches off as outages

Fixed.

Each input now has [a declared rate](../declared-rate.md), and nothing is guessed from its history. `TestAFloodIsHeldBackAlthoughEachOfItsBatchesTakesHalfAMinute` passes, with nothing declared. A link that saves less than the default rate needs a lower one (`TestAFloodIsHeldBackOnALinkBelowTheDefaultRate`).

What follows is the account from before that.

It is fixed where a batch is saved at least every ten seconds, and open on narrower links.

**How it showed.** A host with four inputs had an uplink of 4 Mbit/s, and no outage. A flood of datagrams was let in until over 200 MB were accepted, with the other inputs' entries behind that. It had been about 60 MB
before [datagrams were let through after an outage](steady-input-refused-after-an-outage.md), so that fix had made this bug worse.

**Cause.** For an input that cannot wait, 1.5 s without a save is an outage. Each of the flood's batches took longer. So every gap excused the whole backlog, and every save added the flood to the input's habit, of which it may bring three times as much.

**Fix.** A habit is learned only up to the last save at which the backlog was not too long. And if it was too long at the last save, an outage begins only after ten seconds, for every input.

**Cost.** If saves stop while the backlog is too long, a steady input of over about 400 KiB a second can have datagrams refused in the first ten seconds. They are counted.
An input that grows louder while a backlog is saved has no larger habit until that is over.

**What is left.** Where a batch takes over ten seconds, a flood still gets three times its habit, and can fill the buffer. And each input always has 128 KiB a second, which is more than a link of 2 Mbit/s can save.
The start of an outage could go by how long the last batches took. That has not been built.

**Tests.** `TestAFloodCannotPassTheTimeBetweenItsBatchesOffAsOutages` in `internal/host/batching` fails without the fix. `TestAFloodIsHeldBackAlthoughEachOfItsBatchesTakesHalfAMinute` is expected to fail.

**Found by** a tester who attacked the fix for a steady input's refusals after an outage.
