# A resumed round kept a host whose entries apart were gone

Fixed.

**Found by** a tester who read the code, and reproduced by a tester who attacked the fix for [result files](result-overwrites-the-entries.md).

**How it showed.** `apart.jsonl` was emptied in the folder of a `rebuild --all`. The same command then kept that host, with a report that still counted those entries. That breaks promise 23.

**Cause.** Only the entries and the evidence had a hash in the report.

**Fix.** A round's report has `apart_sha256`, and a host whose file does not match is rebuilt.

**Cost.** None.

**Test.** `TestAResumedRoundRebuildsAHostWhoseEntriesApartHaveChanged` in `test/attack`.
