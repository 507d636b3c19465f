# `grant --entries-until DATE` leaves that day out

Fixed.

**Found by** an independent tester.

**How it showed.** A grant from a day until the same day opened six minutes around its first midnight. Every other command takes a date alone for the end of its day.

**Cause.** The flag's type added the day only if its name was exactly `until`.

**Fix.** It does so for every name that ends in `until`.

**Cost.** The same command now opens one more day.

**Tests.** `TestADateThatEndsAPeriodIncludesItsDay` in `internal/cli/command`.
