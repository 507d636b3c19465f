# A remote segment that came back could hide the holes of a suspended purge

Fixed.

**Found by** a tester who attacked the fix for [the holes of a narrowed purge](holes-of-a-narrowed-purge.md).

**How it showed.** Three servers obeyed a purge, and moved the segment with the holes to the remote store. The purge was suspended. They started without that segment's local file, which was copied back while they ran.
`status --wait` then succeeded with a full margin, although they and a fourth gave 3,000 of 6,000 entries. That lasted until the scrub came round, and breaks promises 6 and 39.

**Cause.** The search for holes had ended without that segment, and a remote segment that is put back has only its indexes read. A second way was found by reading the code. If objects came back one by one,
the first set off a search that passed over the others, and their return did not keep that search from counting.

**Fix.** Whenever a remote segment or its object comes back, the search begins anew, and one that is under way no longer counts.

**Cost.** After such a file is put back, the server reads what is left of every life with an order before it counts towards the margin.

**Tests.** `TestTheHolesOfARemoteSegmentThatIsPutBackAreFound` and `TestASearchForHolesDoesNotCoverAnObjectThatComesBackMeanwhile` in `internal/server/store`.
