# Servers can say that they have erased held entries which only one peer keeps

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If one server has missed a cut, a hold follows, and three others are then down, the remaining six fail `/readyz`, and `status` says that saved entries are at risk. Those entries had expired before the hold.

**Shown by.** No marked test yet. It showed in one run, without a control.

**Cause.** By reading, `mayBeKeptByEnough` counts every absent peer as a keeper, even if its last whole list lacked that life.

**Found by** an independent tester of [the fix of the margin](full-margin-over-held-entries.md).
