# A restored authority can give a life's number out again

Open. It is a limit of what can be known.

**How it showed.** An authority began a second life of a host, and was restored from an earlier backup. It joined the cluster file in force, and recalled the first life only. The next life that it began was again number 2.
One of the two hosts then saves nothing, and what it had accepted cannot be saved.

**Cause.** Beginning a life changes no cluster file. A life that has never written, or has expired whole, is known only from the file that `enroll` wrote.

**Why no rule mends it.** Without that file, the authority and the servers hold the same as if the life had never been begun. An image of the authority's whole disk hides the restore as well. Keep every enrollment, and give them all to `recall`.
Numbers that are drawn at random or from the clock would avoid the clash, but lives would no longer be counted from 1 without holes. That has not been tried.

**Test.** `TestARestoredAuthorityNeverGivesALifesNumberOutAgain` in `internal/authority` is expected to fail. It does not cover the image of a whole disk.
