# A restored authority can give a life's number out again

Open.

**How it shows.** A host is enrolled after the authority's backup, and again after the restore, without `recall`. The second saves nothing, and says why.

**Cause.** The authority signs without knowing that it was restored.

**What is left to try.** No fix has been built yet. It should notice a restore by its files' inodes and times of change, and sign nothing until `recall` has run.

**Test.** `TestARestoredAuthorityGivesNoLifesNumberOutAgain`. Expected to fail.
