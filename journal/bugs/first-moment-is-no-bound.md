# The first moment of the year 1 was taken as no bound

Fixed.

**Found by** a tester of the operator's tools, and reproduced by a tester who attacked the fix for [result files](result-overwrites-the-entries.md).

**How it showed.** `rebuild --until 0001-01-01T00:00:00Z` returned every entry. A script that has failed to set a time gives just that value.

**Cause.** It is Go's zero time, which stood for a flag that was left out.

**Fix.** Every flag that takes a time refuses it.

**Cost.** `--since` refuses it too, where it did no harm.

**Test.** `usage.txtar` in `test/operator`.
