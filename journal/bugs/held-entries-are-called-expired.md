# `hosts` and `audit` called entries expired that a hold had kept

Fixed.

**Found by** an independent tester.

**How it showed.** With one server down, cuts only hid their entries, and holds then overtook them. `rebuild` returned all of those. But `hosts` listed a life as `expired`, and `audit` said that all seven hosts had entries that expired, where two had.

**Cause.** Once four servers had shown a contested cut, both went by it. We had [accepted that](../contested-cuts.md), since an audit lacks the receipts that rule out a rival below the cut.

**Fix.** The invariant is that no command calls expired what a rebuild returns. If an audit's period reaches below a contested cut, and enough servers still claim epochs there, a rebuild judges the period.
Under a grant that does not open those epochs, the audit stays as it was, and says that a hold may have kept them. If a whole cut is contested, a census asks for statements, and calls the life `held` if four servers claim some of it.

**Cost.** For as long as such a hold lasts, an audit of that host that reaches below the cut costs as much as a rebuild. So does the look-back of `hosts`.

**What was not chosen.** An audit could read the headers below the cut. It would then call a thief's epoch unbroken whose saved rival was erased.
We first had the census keep the signed end that four servers list. That passed the test, but not the tester's script: a server that has obeyed a cut lists only the cut, even once it is suspended.
It could list the end too, but it has dropped the life's retirement, so `watch` would call that host silent.

**Test.** `TestAnAuditAndACensusCallNothingExpiredThatAHoldKeeps` in `test/attack`.
