# One bad sector hides up to a megabyte of sound shares

Fixed.

**How it showed.** Seven servers each had one bad sector, each in another host's shares, so nine servers held each entry. Yet two of eight hosts were called `damaged`.
It showed once [a medium error counted as a failed read](bad-sector-is-never-repaired.md), but `EIO` took the same path before.

**Cause.** A long read ends at a bad sector, or fails whole. All blocks in the rest of it were marked as damaged, and mending met the same failure.

**Fix.** A failed read is finished in blocks of 4 KiB. It gives up only after eight of those have failed, since a drive may take seconds for each.

**Test.** `TestABadSectorCostsOnlyTheRecordsInIt` in `internal/server/store`.

**Found by** a rerun of an independent tester's script.
