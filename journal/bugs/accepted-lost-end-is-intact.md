# A host whose lost end was accepted is called intact

Fixed.

**How it showed.** All ten servers lacked the object with a host's last run, and the operator accepted the loss. A rebuild said `intact`, with one of two confirmed entries.

**Cause.** After [accepting](loss-on-a-disk-cannot-be-accepted.md), the servers denied those records, and no later one showed the gap.

**Fix.** A server denies an accepted loss to a rebuild only if it holds a later epoch of that life.

**Cost.** Rebuilds of such a host are `incomplete` until that life saves another epoch, and the life is not cut meanwhile.

**Test.** `TestAnAcceptedLossChangesOnlyTheMarginAndOnlyOnce` in `internal/server`.

**Found by** an independent tester.
