# A test of a flood needed a disk that never stalls

Fixed.

**How it showed.** Under the race detector, `TestAFloodOfOneInputBlindsNoOther` found a note that the input `file` had been unreadable for one second.

**Cause.** The test was wrong. The flood is allowed 256 KiB a second, and the spool keeps about as much room ahead on its disk. If the goroutine that writes the
spool is held up, a note that an input is slowed can find no room, and so can the count of refusals. R25 then demands that the next batch says since when it has waited,
as an input that was unreadable. The test took every such note for an error. With one sync of two seconds it failed without the detector, for the count of refusals.

**Fix.** The test accepts that note for the two inputs that are slowed and for the host's count, if it is for under ten seconds. The quiet input still may have no note at all.
A second test keeps what the first no longer shows: it lets no note wait for room, and demands that inputs which are only slowed have no other note.

**Cost.** None.

**Tests.** `TestAFloodOfOneInputBlindsNoOther` and `TestInputsThatAreOnlySlowedAreNotCalledUnreadable`.
