# A test of a flood needed a disk that never stalls

Fixed.

**How it showed.** Under the race detector, `TestAFloodOfOneInputBlindsNoOther` found a note that the input `file` had been unreadable for one second.

**Cause.** The test was wrong. The flood is allowed 256 KiB a second, and the spool keeps about as much room ahead on its disk. If the goroutine that writes the
spool is held up, a note that an input is slowed can find no room, and so can the count of refusals. R25 then demands that the next batch says since when it has waited,
as an input that was unreadable. The test took every such note for an error. With one sync of two seconds it failed without the detector, for the count of refusals.

**Fix.** The test makes all of its checks as before, on a spool that keeps sixteen times the host's burst free on its disk. So no note has to wait for room, and none is tolerated.
The same flood also runs with the usual room. There the quiet input must lose nothing and have no note, and only the slowed inputs and the host's count may say that they have waited.

The emitter stays as it is. The note never names an input that had no trouble, and a window near a note that an input was slowed is open in any case.

**Cost.** None.

**Tests.** `TestAFloodOfOneInputBlindsNoOther`, `TestAFloodThatUsesUpTheSpoolsRoomBlindsNoOtherInput` and `TestInputsThatAreOnlySlowedAreNotCalledUnreadable`.
