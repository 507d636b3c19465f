# Logs on a hung file system stopped those on healthy ones

Fixed.

**Found by** an independent tester, who tried to break [the loans of descriptors](refused-logs-take-the-reserve.md). Those had caused it, and no release has it.

**How it showed.** Under a limit of 1,024, the opening of 25 logs hung. A log elsewhere then lost 19 of 20 lines, as its rotated files were removed. It had an `unreadable` finding. We had recorded that as a mere delay.

**Cause.** Each hung call kept its loan, and there were 21.

**Fix.** A loan is written off after five seconds. Nothing but its duration tells a hung call from a slow one. The tester's script then lost no line, also with 100 such logs under a limit of 4,096.

**Cost.** Healthy logs wait five seconds for each such set of hung calls. What those calls hold comes out of the reserve, as it did before the loans.

**Test.** `TestHungCallsDoNotKeepTheirLoans`.
