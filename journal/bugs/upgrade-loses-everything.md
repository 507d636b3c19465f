# An upgrade started without a word, and lost every saved entry

Fixed.

**Found by** a tester of the operator's tools.

**How it showed.** Ten servers of 258f806 were stopped, and started with the newer program. All said `ready`. A rebuild of a host with 2,000 entries gave none, and said that the life was never used.
After a few restarts the earlier program could not find them either. Old spools and evidence got misleading errors. That breaks promises 2, 8, 27, 29 and 39.

**Cause.** The fixes since that commit had changed enrollments, tickets and the tree of shares, but the formats still called themselves version 1. A server took the old files for damage, and rewrote them.

**Fix.** The formats are now version 2, which [the stamps in headers](rival-valid-while-holders-are-away.md) needed too. Every command refuses a cluster file or evidence of format 1 by name.
The version is part of the cluster's ID, so a server also refuses its old disk under a new cluster file.

The case was run again with both programs. Each command refused, no file of a server, a host or the authority changed, and the earlier program then rebuilt all 1,000 entries.

**Cost.** A cluster of format 1 cannot be upgraded, and no conversion was built. [The changelog](../../CHANGELOG.md#258f806) says what to do instead.

**Test.** `TestTheFirstFormatIsRefusedByName` in `rebuild`.
