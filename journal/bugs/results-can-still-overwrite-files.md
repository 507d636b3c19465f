# A report could overwrite the cluster file or the investigator's keys, and the Python verifier's could overwrite anything

Fixed.

**Found by** a tester who attacked the last fixes before efb34bfc.

**How it showed.** `verify.py ev --report ev` destroyed the evidence, and `--report e >e` lost the entries. Both exited with 0.
In Go, a report could still replace the cluster file or the investigator's keys, and `--evidence /dev/stderr` mixed the evidence with the messages.

**Cause.** [The check of results' names](result-overwrites-the-entries.md) was only in Go, and left out those cases.

**Fix.** Both verifiers refuse a result that would replace a file which they read, before any work is done. Evidence may not go where the entries or the warnings go.
The Python verifier also refuses a report to the file that has its entries or its warnings.

**Cost.** None.

**Tests.** `TestNoResultReplacesWhatARebuildNeeds` in `test`, and `TestTheSecondVerifiersReportOverwritesNothing` in `test/verifier`.
