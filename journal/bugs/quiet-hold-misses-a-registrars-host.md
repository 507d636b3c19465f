# A rebuild called the quietly held entries of a registrar's host expired

Fixed.

**Found by** an independent tester.

**How it showed.** A quiet hold overtook a cut that had only hidden. The servers had the entries, but `rebuild` said that they were deleted, and `search` had no hit. That breaks promises 2 and 47.

**Cause.** [The fix for other hosts](liar-shows-a-cut-from-before-a-quiet-hold.md) passes on the sealed hold before the statements. Those of a registrar's host took a second way, which did not, so their cuts counted.

**Fix.** All statements take one way, `basis.passOn`.

**Test.** The tester's script on the real programs fails without the fix, and passes with it. So does `TestAQuietHoldBringsBackTheHiddenEntriesOfARegistrarsHost` in `test/attack`.
Our first test, in which only liars show the cut, passed without the fix, since their statements never took that second way.
