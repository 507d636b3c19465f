# A restored authority's revocations can fail to hold

Open.

**How it shows.** `revoke host` can leave a life writing that the authority has forgotten. A server forgets at a restart a revocation that it saw on another branch.

**Cause.** An enrollment is void by a count of orders, and a new order takes the place of a lost one. A server stores only the file in force.

**What is left to try.** No fix has been built yet. The authority should notice that it was restored, and servers should store the other files too.

**Test.** `TestRevokeHostStopsALifeWhoseRevocationWasNeverPublished` and `TestARevocationOnAnotherBranchOutlastsARestart`. Expected to fail.
