# A server with a new disk took expired entries from a relay

Fixed.

**Found by** an independent tester.

**How it showed.** A relay was suspended until its backlog had expired. Two servers that lacked the cut, 150 ms from their peers, each stored 4,000 to 12,400 expired entries, in 5 of 5 runs. The cut then hid them, but in three runs the bytes stayed.

**Cause.** A replay waited for six peers' cluster files, and cuts are not in those. The shares were also dated within the last hour, so their segment did not look old enough to be erased.

**Fix.** A server stores what is old enough to be cut only while it has six peers' orders, taken since each was last out of touch. The gate of live offers would not do: it is passed once for each start, and so not again after a pause.
An old share now keeps its date.

*Wrong guess:* that five peers' orders would do for the six that a lost site leaves. An independent tester showed that a server obeys no cut until it hears six, so one missed expiry kept every backlog out.
Without the orders it now stores what is under half a retention old, by its receipts and by its checkpoint. Receipts alone would not do, since a relay can have an old record signed for again.

**Cost.** Until it has those orders, a server checks seven signatures in place of four.

**Test.** `TestAServerThatMayHaveMissedACutIsReplayedOnlyWhatIsTooYoungToBeCut` and `TestAReplayedShareIsDatedByItsReceiptsAsFarAsItsHostBearsThemOut` in `internal/server`.
