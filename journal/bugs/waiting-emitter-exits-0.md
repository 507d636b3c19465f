# An emitter that waited for an enrollment exited with 0, whatever it had left unsaved

Fixed.

**How it showed.** A host accepted 100 entries in an outage, and its enrollment ended. The packaged unit was started and stopped, as the breach guide says. It exited with 0,
which the guide takes as leave to revoke, and none of the 100 was saved. A host that was put back from a snapshot did the same after `"accepted": 101, "saved": 0`.

**Cause.** The exit code was whatever the last function to run had returned. The wait returned no error when a signal ended it, and never looked at the spool.

**Fix.** One function, `account.exit`, decides the code from what the inputs, the emitters and the spool say. A run that is stopped while it waits reads the spool, without
locking or changing it. It exits with 0 only if each stream there has saved its clean stop. The account also remembers a life that ended earlier in the same run with unsaved entries,
since `setup host` moves that spool away. Entries that expired in the spool gave 0 too, and now give 1.

The first version took a spool that was away for one that had never been written, as an independent tester found. The run now compares it with the key file and with each stream's reach.

The testers proposed to return the error that began the wait. That would have failed the stop of a revoked host that has saved everything, and missed a removed `credential.pem`.

**Cost.** The unit shows as failed after such a stop.

**Test.** `TestAWaitingEmitterConfirmsOnlyWhatItsSpoolShowsToBeSaved`, and `ended_life.txtar` for a life that ends during the run.

**Found by** two independent testers.
