# Many starts on a full disk left a spool unable to free itself

Fixed.

**How it showed.** After twenty starts during an outage, a host saved nothing more, even with all servers back.

**Cause.** Each start opened an epoch, and so used up the room that is kept for receipts.

**Fix.** A start that finds that room used up opens no epoch until there is room: see [spool.md](../../docs/spool.md#room-on-the-disk).

**Cost.** Such a start refuses entries meanwhile, and the stream shows that time as not recorded.

**Test.** `TestASpoolThatHasFilledItsDiskFreesItselfAfterManyStarts`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
