# A search exited with 0 over refused entries and a wiped log

Fixed.

**Found by** an independent tester.

**How it showed.** A host had refused entries, and another had seen its log emptied. The search named both, but exited with 0, and its page gave each a green INTACT.

**Cause.** The search took the rebuild's verdict, which speaks only of what was sealed.

**Fix.** A host with a `refused` finding, or a `source` finding that is not just a delay, is at best `open`. Those findings are listed before a host's others, so that no bound can hide them.

**Cost.** A host whose logs are rotated by `copytruncate` is `open` in each window that has such a rotation.

**Tests.** `TestAHostThatHasRefusedOrLostEntriesIsOpen`, and `TestSearchNamesWhatItCouldNotSee`, which had demanded exit code 0.
