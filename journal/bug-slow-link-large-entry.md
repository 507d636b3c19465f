# A host on a slow link may never save a large entry

Open.

**How it shows.** A 1 MiB entry over 3 Mbit/s was still unsaved after 110 connections. By relays it took ten times its size.

**Cause.** A server can answer nothing before a whole frame has come, the ping waits behind that frame, and the host hangs up after four silent seconds.

**What is left to try.** No fix has been built yet. A connection should count as dead only when its bytes do not move.

**Test.** `TestAHostOnASlowLinkSavesALargeEntry` and `TestAHostOnASlowLinkSavesALargeEntryByItsRelays`. Expected to fail.
