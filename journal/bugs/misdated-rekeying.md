# A wrong clock on the authority misdates a re-keying for good

Fixed.

**How it showed.** `rekey` put the offline machine's time into the cluster file, unseen and unchecked. With a clock that was a year ahead, cuts could for a year take the last epoch that names the re-keying,
after which [retired keys count again](retired-keys-in-a-window.md). With one that was behind, no epoch from that date up to the re-keying could be a cut, so expiry stood still for up to a whole retention.

**Cause.** The date came from the one clock that nothing synchronizes.

**Fix.** A server's request says when it was made, and the date is the earlier of the two. So one right clock keeps it from being late. `rekey` refuses a request that is over a week old or a day ahead,
so one wrong clock puts cuts off by a week at most.

**Cost.** A server's request has the field `made`. A request cannot be kept ready for more than a week, and a wrong clock has to be set before a server is re-keyed.

**Tests.** `TestOneWrongClockCannotMisdateARekeying` and `TestARealRequestToRekeySaysWhenItWasMade` in `internal/authority`.

**Found by** someone whom this entry did not record when it was written.
