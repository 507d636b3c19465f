# Eight idle callers blinded the monitoring

Fixed.

**How it showed.** `/metrics` answered 503 for as long as eight callers left their answers unread.

**Cause.** The handler allowed eight requests at once, and had no timeout for writing.

**Fix.** That limit is gone. The bound of 32 connections remains, and a newcomer displaces the one that has asked nothing for longest.

**Cost.** Up to 32 scrapes can be gathered at once.

**Test.** `TestEightIdleCallersCannotKeepScrapersOut`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
