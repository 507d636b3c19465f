# Expiry cannot free a full disk if more than 3% of the old data must stay

Fixed.

**How it showed.** With one host of ten on hold and 45% of the store expired, nothing was freed, and writes stayed stopped.

**Cause.** Expiry freed room only by copying what stays of a segment, and a full store has at most 512 MiB for that.

**Fix.** Without room to copy, the expired blocks are freed where they lie, as a purge does. That needs a file system that can punch holes, and a local segment with one name.

**Cost.** None.

**Test.** `TestExpiryFreesAFullDiskAlthoughOneHostIsOnHold` in `internal/server/store`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
