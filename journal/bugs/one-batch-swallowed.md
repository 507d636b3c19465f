# Relays that swallowed one batch kept a host from the servers

Fixed.

**How it showed.** Hostile relays passed on all but one batch. The host reported nothing as saved for 15 minutes, and called the servers 10,000 times.

**Cause.** Any quick save by a relay, even of a later batch, closed the direct route before its handshakes were done.

**Fix.** A relay's save closes the direct route only if the host is no longer stalled.

**Cost.** None is known.

**Test.** `TestRelaysThatSaveAllButOneBatchCannotKeepAHostFromTheServers`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
