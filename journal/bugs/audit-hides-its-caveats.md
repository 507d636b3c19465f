# Under a grant with a beginning, `audit` called held entries deleted

Fixed.

**Found by** an independent tester.

**How it showed.** A hold had overtaken a cut, and the grant began after the entries that it kept. The table of `audit` said that those were deleted, and its last line that they had expired. A rebuild with a wider grant returned them.

**Cause.** [The earlier fix](held-entries-are-called-expired.md) put its doubt into a caveat, and only `--json` showed caveats. Even that dropped them with a report that needed no look. The caveats about damaged bookmarks, and about a stop that the grant does not open, were hidden alike.

**Fix.** The invariant is that what an audit could not check of one host is said in every form of its output. The finding and the last line say that a hold may have kept the entries. All three caveats are printed with their hosts, and are in `hosts_by_caveat`.

**Tests.** `TestAnAuditUnderALateGrantSaysThatAHoldMayHaveKeptWhatExpired` in `test/attack`, and `TestAnAuditPrintsThatAHoldMayHaveKeptWhatExpired`.
