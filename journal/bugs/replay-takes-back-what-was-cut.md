# A server with a new disk took expired entries from a relay

Fixed.

**Found by** an independent tester.

**How it showed.** A relay was suspended until its backlog had expired. Two servers that lacked the cut, 150 ms from their peers, each stored 4,000 to 12,400 expired entries, in 5 of 5 runs. The cut then hid them, but in three runs the bytes stayed.

**Cause.** A replay waited for six peers' cluster files, and cuts are not in those. The shares were also dated within the last hour, so their segment did not look old enough to be erased.

**Fix.** A peer counts for a replay only once its orders have been taken, and until it is next out of touch. The gate of live offers would not do: it is passed once for each start, and so not again after a pause. An old share now keeps its date.

**Cost.** On an empty disk, and after a cut link, a replay begins only after the peers' lists.

**Test.** `TestAReplayWaitsForTheCutsThatAServerHasMissed` and `TestAReplayedShareIsDatedByItsReceiptsAsFarAsItsHostBearsThemOut` in `internal/server`.
