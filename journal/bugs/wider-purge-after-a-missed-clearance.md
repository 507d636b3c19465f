# A wider purge after a missed clearance unsettles the servers that have erased

Open. The false alarm is fixed, and the doubt stays.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** If one server is down, three miss the clearance of a purge, and a wider purge of that life follows, the others stay `unconfirmed`. Writes and rebuilds work.

**What to do.** Publish the clearance of the wider purge.

**Shown by.** `TestAWiderPurgeAfterAMissedClearanceRaisesNoAlarm`.

**What it did.** If one server is down, three miss the clearance of a purge, and a wider purge of that life follows, the others say that they may lack saved entries. Nothing is lost, and writes and rebuilds work. It ends with the clearance of the wider purge.

**Found by** a review of [the fix for a single purge](servers-that-hide-a-purge-unsettle-the-rest.md).

**Cause.** A chain is divided only where the purge in force begins. The servers that have erased the earlier one have chains that end in between, so they doubt the hidden epochs that they have.

**Fix.** With [three standings](../three-standings.md), those servers are `unconfirmed` until the wider purge is cleared, and nothing is said to be at risk.
Dividing chains wherever a peer's ends among hidden epochs would end the doubt. That lets a liar cause reads of the disk, and was not built.
