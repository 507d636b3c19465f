# A request with a very distant end returned no entries

Fixed.

**Found by** an independent tester.

**How it showed.** With `Until` at `time.Unix(1<<62, 0)`, the Go package returned none of 30,001 entries, and no error.

**Cause.** Such a time overflows a count of microseconds.

**Fix.** A time beyond that range becomes the nearest one within it, at either end of a window.

**Cost.** None.

**Test.** `TestTheFarthestTimesLeaveNothingOut`.
