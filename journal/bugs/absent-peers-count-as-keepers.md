# Servers said that they had erased held entries which only one peer kept

Fixed.

**Found by** an independent tester of [the fix of the margin](full-margin-over-held-entries.md).

**How it showed.** One server had missed a cut, a hold followed, and three others went down. The remaining six failed `/readyz`, and `status` said that saved entries were at risk.

**Cause.** Every absent peer counted as a keeper, even if its last whole list lacked that life.

**Fix.** That list goes on counting, since no host can save anything below a cut. Only a peer that has given no whole list since the start may be a keeper unseen.
That doubt is a true one: a server that starts with one keeper in reach and three peers away sees the same if those three are keepers too.

**What failed.** We first left the counting to ordinary repair, for which an absent peer's list lapses. The alarm stayed.

**Test.** `TestAbsentPeersDoNotCountAsKeepersOfWhatWasCut` in `internal/server`.
