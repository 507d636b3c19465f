# A killed emitter forgot what it owed to the last three servers

Fixed.

**How it showed.** After a kill and a start, saved batches stayed on seven servers until repair spread them, although the spool still had them.

**Cause.** A start skipped the spool's saved records.

**Fix.** A start hands the saved records of each host's last 16 epochs to the margin, with no known holders. One word from each server then settles an epoch.
A batch cannot be resent without its checkpoint, so a file stays while it has the checkpoint of an open epoch, or of a batch that some server may lack, unless the spool is crowded.
Older epochs are left to repair: a quiet host's spool has thousands, and a fleet that starts after a power cut must not ask about them all.

**Cost.** After a kill, up to 16 questions to each server. One host's spool keeps one more file for up to a minute. An emitter of many hosts keeps up to a minute of its files, within its buffer.

The spool does not say which of the records that it has passed were given up after a cut. A start offers those too, and a server that has not yet heard of the cut keeps them until it does.

**Test.** `TestAnEmitterThatWasKilledStillKeepsTheMargin` and `TestAFileStaysWhileItsCheckpointIsNeeded`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
