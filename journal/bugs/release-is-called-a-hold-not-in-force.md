# `publish` said that a new quiet hold was not in force, when only a release was refused

Fixed.

**Found by** an independent tester.

**How it showed.** A quiet hold was released beside a public one, and `sealed-holds` was published with an older cluster file. `publish` said "a new quiet hold is NOT IN FORCE", although none was new.

**Cause.** Servers take such a release only with the file that it was signed under. `publish` counted any refusal as that of a hold.

**Fix.** It counts holds and releases apart. It still exits with 1, and says that the released hold may still be in force, and that the newest cluster file is needed.

**Test.** `TestTheReleaseOfAQuietHoldWaitsForTheHoldThatReplacesIt` in `test/operator`.
