# A server that loses its keys stays a fault for all earlier entries

Open.

**Kind.** Saved entries can be lost.

**Effect.** A server that loses its keys counts among the three faults for all that was saved before, until that expires. Once seven have lost theirs, even months apart, those entries cannot be opened.

**What to do.** Keep a backup of each server's keys.

**Breaks.** 6, 38.

**Shown by.** `TestEntriesOutlastTheKeysOfSevenServersThatAreLostOneByOne`.

**Found by** a review.

**Cause.** An epoch's secret is shared once, among the keys of that day. [Lost keys](../lost-keys.md) has what a host does about those that it has not yet saved.

**What is left to try.** Have the other servers share each epoch's secret anew, with no one of them learning it. It has not been tried.
