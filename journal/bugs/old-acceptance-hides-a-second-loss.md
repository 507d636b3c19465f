# An old acceptance hides a second loss of the same entries

Fixed.

**How it showed.** Objects came back after their loss was accepted, and then went away again. `status --wait` succeeded, with no step by the operator.

**Cause.** A line of `accepted-losses` never lapsed.

**Fix.** A server removes a line once it holds all of its entries again.

**Test.** `TestAnAcceptedLossChangesOnlyTheMarginAndOnlyOnce` in `internal/server`.

**Found by** an independent tester.
