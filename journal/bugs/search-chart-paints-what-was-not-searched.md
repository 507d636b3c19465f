# A search's chart painted time as searched that was not

Fixed.

**Found by** an independent tester.

**How it showed.** One host was read 25 s beyond `--until`, for its backlog. All bars were green for those 25 s, also that of a dead host, and that of one with a match there.

**Cause.** Green was the bar's background, and the axis covers all that was read of any host.

**Fix.** Each host's result has the time that was searched, and only that is painted.

**Tests.** `TestTheChartPaintsOnlyWhatWasSearched`.
