# The Python verifier's report can overwrite the entries or the evidence

Open. No test shows it yet.

**Found by** a tester who attacked the last fixes before efb34bfc.

**How it shows.** `verify.py ev --report ev` destroys the evidence, and `--report e >e` loses the entries. Both exit with 0. In Go, a report can still replace the cluster file, and `--evidence /dev/stderr` mixes the evidence with the messages.

**Cause.** [The check of results' names](bug-result-overwrites-the-entries.md) is only in Go, and leaves out those two cases. No fix has been tried.
