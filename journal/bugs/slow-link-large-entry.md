# A host on a slow link might never save a large entry

Fixed.

**How it showed.** A 1 MiB entry over 3 Mbit/s was still unsaved after 110 connections. By relays it took twelve times its size.

**Cause.** A server can answer nothing before a whole frame has come, the ping waits behind that frame, and the host hung up after four silent seconds. By relays, the host also took the five seconds
that the batch needed for a stall, and sent it by further routes.

**Fix.** A connection is given up only if the server's machine has acknowledged no more bytes for that time either. One answer no longer takes back all the patience that a slow link has earned.
And a large batch gets a second for each 64 KiB before the host has stalled. The entry now takes 6.4 s and ten connections, or twice its size by relays.

**Cost.** Relays that are both hostile can hold a batch of 1 MiB for 16 s longer.

**Test.** `TestAHostOnASlowLinkSavesALargeEntry`, `TestAHostOnASlowLinkSavesALargeEntryByItsRelays`, `TestASilentServerIsKeptForAsLongAsItsBytesMove` and `TestOnlyWhatHasArrivedCountsAsDelivered`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
