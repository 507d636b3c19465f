# Revocations can fill the cluster file, and then no breach can be answered

Fixed. The file still has a bound, which is [a bug of its own](last-room-of-the-cluster-file.md).

**How it showed.** After some 14,000 single revocations, or one and a third of 40,000 hosts at once, nothing could be revoked, re-keyed or held.

**Cause.** Each revoked host was listed once by its name and once more for each life, and the file kept no reserve.

**Fix.** An order lists a host once, and has one number, `through_life`, for the lives of all its hosts. Two revocations of 40,000 hosts with names of 26 characters take 3.0 of the 4.2 MB.
Lists of hosts may not use the last 256 KiB. Those are for everything else, which is short: re-keyings, holds, purges, and revoked keys, investigators and relays.
Keys, purges and routine changes may not use the last 64 KiB, since one command that revoked 3,600 keys could take all the rest.
So that a breach of the whole fleet can be answered when its names no longer fit, `revoke host '*'` revokes every life so far with one short order.

**Cost.** The cluster file has a new field, and `*` among an order's hosts. An enrollment counts the orders for its host, so only an order for every host can take the place of earlier ones.

**Tests.** `TestRevokedHostsNeverKeepTheAuthorityFromAnsweringABreach`, `TestAFullClusterFileHasRoomToAnswerABreach`, `TestRevokedKeysLeaveRoomToAnswerABreach` and `TestRevokingAHostClosesTheNumbersOfItsLives` in `internal/authority`,
and `whole-fleet.txtar` in `test/operator`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
