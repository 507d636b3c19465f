# An authority that was restored from its keys alone gave a life's number out again

Fixed.

**Found by** a tester of the operator's tools.

**How it showed.** Only `keys.json` had been backed up. The operator ran `init`, as `join` advised, and then joined the file in force. `enroll` gave a reinstalled host life 1 again, and that host saved nothing.

**Cause.** `init` makes a folder that shows no sign of a restore, and `join` drew no conclusion from a file that the authority had signed and did not know.

**Fix.** Such a file proves a restore, so `join` then demands a recall. That also gives away an image of the whole disk, if the cluster file has changed since.
If it has not, [the number can still be given out again](life-number-given-out-again.md).

**Cost.** A branch that turns up late needs another recall before the next life begins.

**Test.** `restored-keys.txtar` in `test/operator`.
