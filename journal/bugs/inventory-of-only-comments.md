# An inventory of only comments cleared the alerts

Fixed.

**How it showed.** A generated inventory had its heading and no names. The watcher's alert for a host that was never seen ended, and `watch --once` and `search` exited with 0.

**Cause.** An empty file was refused before its comments were taken out.

**Fix.** An inventory that names no host is refused by every command. The watcher then keeps the old names, and warns.

**Tests.** `TestAnInventoryOfOnlyCommentsIsRefused`.

**Found by** an independent tester.
