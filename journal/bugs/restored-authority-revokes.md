# A restored authority's revocations can fail to hold

Fixed.

**How it showed.** A host was revoked and enrolled again, and the authority was restored before that file was published. A later `revoke host` reached all ten servers, and the second life still saved.
Apart from that, a server forgot at a restart a revocation that it had seen on another branch, and opened key shares for that grant again.

**Cause.** An enrollment was void by a count of orders, and the new order took the place of the lost one. A server stored only the file in force.

**Fix.** An enrollment also has a digest of the orders that it counts, and is void under a file that has as many and others. A server keeps the files of other branches in its data folder.
If it cannot write those, or its copy of the file in force, it now tries again every second. Before, it did so only if somebody had touched the copy.

**Cost.** An enrollment, and so each checkpoint, is longer by 8 bytes. A server's alert about another branch lasts until a join, and no longer ends at a restart.

**Tests.** `TestRevokeHostStopsALifeWhoseRevocationWasNeverPublished` and `TestARevocationOnAnotherBranchOutlastsARestart` in `test`. `TestARevocationStopsALifeThatCountsALostOrder` in `internal/authority`.
`TestClusterFilesThatCouldNotBeKeptAreWrittenLater` in `internal/server`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
