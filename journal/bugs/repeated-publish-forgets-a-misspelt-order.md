# A repeated `publish` succeeded although an earlier revocation matched no life

Fixed.

**Found by** an independent tester.

**How it showed.** A misspelt revocation was published together with a later change, and `publish` exited with 4 only the first time. If that run was interrupted, no run would check the name.

**Cause.** `publish` [checked the revocations](misspelt-order-succeeds.md) of the file's last change, and those that the servers lacked. At a repeat they lack none.

**A wrong proof.** We had held that to fail the repeat is to fail every later `publish`. An independent tester doubted that. It only fails that one file, as was always so when the revocation is its last change.

**Fix.** Before it sends such a file, `publish` notes the servers' version in its identity folder, as `unchecked-orders`. A repeat with that file checks the same orders. A later file does not.
We turned down a note in the cluster file that an order was meant, since earlier releases refuse a file with a new field.

**Cost.** The note belongs to one identity. Another operator who publishes the same file afterwards is told only of its last change. If the note cannot be written, `publish` says so, and goes on.

**Test.** `TestOrdersThatMatchNoLife` in `test/operator`.
