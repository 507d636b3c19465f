# `search -i -E` changed the ends of a range

Fixed.

**Found by** an independent tester.

**How it showed.** `[A-Za-zÀ-ſ]+` was refused as an invalid range, and `[ı-ž]` matched plain ASCII. No release had this.

**Cause.** Four letters beyond ASCII have their other case within it. The copy of a pattern that stands for that case replaced them everywhere.

**Fix.** The copy leaves the ends of ranges alone. Changing the parsed expression would not do, since a negated class looks like any other there.

**Test.** `TestIgnoringCaseLeavesTheEndsOfARangeAlone`.
