# Receipts from after a freeze could hide it behind a fast clock

Fixed.

**Found by** a tester who attacked the fix for [a fast clock before the first receipts](fast-clock-before-the-first-receipts.md).

**How it showed.** An intruder cut a host off, put its clock 130 s ahead, and logged 140 MiB, which is over half of the default buffer. A minute later he froze the emitter, and woke it with the network back once the time that it last claimed had come.
A rebuild and an audit of a window in the freeze were `intact`, with no finding, in four runs of four. He needed no key. No saved entry was lost or changed.

**Cause.** A run counts as lasting until shortly after the last receipts that it carries (R25). Receipts that came after the waking were sealed before the stop that stands for the freeze, or in its batch, and vouched for the time in which the emitter stood still.
Reading the code showed a second way, with no clock at all. If the disk had no room for a new epoch, a batch after the freeze was cut as an ordinary one, and the stop was then dated at that batch.

**What was tried.** A rebuild in which a batch vouches for no later time than it claims still gave `intact` if the clock was put right three seconds after the waking.
A trial held the receipts back, and turned the epoch if the disk had room. On a full disk the entries that waited for those receipts (R11) would then have waited for ever, since only their saving frees the spool.

**Fix.** The first batch after a freeze is always its stop, which takes no more room than any batch. If there is no room for the next epoch, the host waits as a start on a full disk does, which already knows when to use the room that is kept for it.
Each set of receipts carries the number of freezes before it, and goes only into an epoch that began after those. [The sealed uptime](../later-notes.md) catches the same attack, but only for readers that know it.

**Cost.** After a freeze on a full disk the host takes no entry until it has an epoch again, which was so before.

**Test.** `TestReceiptsFromAfterAFreezeDoNotHideIt` and `TestAFreezeOnAFullDiskIsSealedAndHoldsUpNoEntry` in `emitter`.
