# After a loss is accepted, servers agree on a rival of a confirmed entry

Fixed.

**How it showed.** All ten servers lacked one object, and the operator accepted the loss. The host, put back to a snapshot, saved another entry with the same number. When the objects came back, a rebuild said `damaged` and gave neither.

**Cause.** [Accepting](loss-on-a-disk-cannot-be-accepted.md) marked the records as never saved, and their indexes were then dropped.

**Fix.** An accepted loss stays awaited, with its indexes. Votes and answers to peers take no notice of the acceptance.

**Cost.** A short or damaged object is not rewritten until its accepted losses have expired, so what else expires in it is erased only then.

**Test.** `TestAnAcceptedLossChangesOnlyTheMarginAndOnlyOnce` in `internal/server`.

**Found by** an independent tester.
