# A purged version stayed behind a delete marker

Fixed.

**Found by** an independent tester.

**How it showed.** A remote object was deleted, and put back from a bad copy. A purge then left its older version in the bucket. It showed twice on the programs, and not on those of 77ee9e86.

**Cause.** [An earlier fix](mend-removes-the-sound-version.md) removes only the newest version of a damaged object, so that the one before shows as a stray. Here that uncovered the delete marker,
and only the daily search for hidden objects would have found what lay behind it.

**Fix.** The same step now takes the markers off that name. If that fails, it is left to the daily search: to repeat the whole step could remove a sound version.

**Cost.** One more listing for each damaged object that is removed.

**Test.** `TestAVersionBehindAMarkerIsUsedAndRemoved` in `internal/server/store`. The tester's script passes.
