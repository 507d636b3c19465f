# A backlog of small batches drains slowly by relays

Open.

**Kind.** Writes can stop.

**Effect.** A backlog of small batches drains 7 to 20 times more slowly by relays than directly.

**What to do.** Allow for that after a long outage.

**Shown by.** No marked test, since it shows only as time.

**Found by** an independent tester.

**Evidence.** Idle relays took 636 and 1,585 batches a second, against 8,167 and 10,474 directly.

**Cause.** `takeSaved` checks seven signatures for each batch, although a backlog's batches share their commits. That took 82% of the emitter's processor time.

**What is left to try.** Remember each server's last few good commits. With `chain.ShareChecks` on, a full buffer drained at 4,100 a second, where it had at 600.
