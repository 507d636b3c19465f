# Keys that came in an outage kept a full spool from being freed

Fixed.

**How it showed.** 3,000 requests with keys came in an outage, and the spool filled its disk. Afterwards all was saved, but no file was removed, and every request got 429. No release had this.

**Cause.** The state must be written before a file can go. Its room was set aside only for the positions that it already had, and [each key adds one](../repeated-requests.md).

**Fix.** An emitter with an HTTP or OTLP listener sets room aside for all 8,192 keys when it starts.

**Cost.** Half a megabyte of disk.

**Test.** `TestTheSpoolsStateHasRoomForAllKeysBeforeAnyComes`.

**Found by** an independent tester.
