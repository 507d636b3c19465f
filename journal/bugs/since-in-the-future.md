# A window that began in the future was intact

Fixed.

**Found by** an independent tester.

**How it showed.** Someone east of UTC typed his local time as `--since`. A stopped host was `intact`, with no entry, no warning and exit code 0.

**Cause.** Nothing compared `--since` with the present.

**Fix.** `search`, `rebuild` and `audit` refuse it with exit code 2, and give the time in UTC.

**Cost.** What a fast clock has dated in the future is asked for with `--since now`. A local time that is still in the past in UTC cannot be told from one that is meant.

**Tests.** `TestAWindowCannotBeginInTheFuture` and `TestSearchNamesWhatItCouldNotSee`.
