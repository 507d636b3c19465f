# A wider purge after a missed clearance unsettles the servers that have erased

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** If one server is down, three miss the clearance of a purge, and a wider purge of that life follows, the others say that they may lack saved entries. Nothing is lost, and writes and rebuilds work. It ends with the clearance of the wider purge.

**Breaks.** 39.

**Shown by.** `TestAWiderPurgeAfterAMissedClearanceUnsettlesNobody`.

**Found by** a review of [the fix for a single purge](servers-that-hide-a-purge-unsettle-the-rest.md).

**Cause.** A chain is divided only where the purge in force begins. The servers that have erased the earlier one have chains that end in between, so they doubt the hidden epochs that they have.

**What is left to try.** The cluster file no longer names the earlier purge, and the three may never have seen it. They could divide their chains wherever a peer's ends among hidden epochs.
That lets a liar cause reads of the disk, and was not built.
