# The race detector crashed in tests with a fake clock

Fixed.

**How it showed.** `make race` ended in `internal/server` with a segmentation fault and no failed test, on a commit that had passed before.
The address was in ThreadSanitizer's `SlotLock`, which had read a thread's slot as nil.

**Cause.** It is a bug of Go 1.26 ([78156](https://golang.org/issue/78156)), and not of the product. Under `testing/synctest`, all of a test's timers run under one
identity in the detector. That is sound for the timers in the heap, which one goroutine runs in turn. But a timer that is already due when its channel is read is run by the reader.
Ten servers on one fake clock do that at the same moment, and then two threads change the state of one identity, in which the slot is nil for a moment.

**Fix.** `scripts/race` builds with a copy of `runtime/time.go` in which such a timer takes the identity of its processor, as every timer does with the real clock.
The script stops if the lines that it changes are gone.

**Cost.** None for the product. Plain `go test -race` can still crash in this way.

**Test.** `TestTheRaceDetectorSurvivesFakeTimersThatAreReadAtOnce` crashed inside the detector in 12 of 12 runs without the copy, and passed 30 of 30 with it.
The crash of `internal/server` itself was not seen again, so that it had this cause is inferred from its address.

**Found by** someone whom this entry did not record when it was written.
