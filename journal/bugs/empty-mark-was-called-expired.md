# The mark of a refused entry was called expired

Fixed.

**Found by** an independent tester.

**How it showed.** `Wait` on the zero `Mark`, which `Append` returns with an error, said that the authority had expired the entry.

**Cause.** Its number, zero, is not above the last one that was given up.

**Fix.** `Wait` says that the mark stands for no entry.

**Cost.** None.

**Test.** `TestTheMarkOfARefusedEntryIsNeitherSavedNorExpired`.
