# A backup without its catalogue took a waiting purge for carried out

Fixed.

**Found by** an independent tester.

**How it showed.** A data folder was put back from before the cluster's first purge, without its catalogue. The server noted the purge as carried out, although it was only allowed to hide.
It erased nothing, but no longer listed or repaired those epochs.

**Cause.** The file `erased` was not written before the first purge. Where it is missing, the catalogue's guess stands in, and without a catalogue that is every purge.

**Fix.** The file is written even if it is empty. The guess is then only for a folder that has lost both, or that [an earlier release](hidden-entries-are-not-repaired.md) has left.

**Test.** `TestALostCatalogueDoesNotHaveAFirstPurgePassForCarriedOut` in `internal/server/store`.
