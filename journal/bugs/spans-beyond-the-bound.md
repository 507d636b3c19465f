# Over 1,024 spans hid saved batches from repair

Fixed.

**How it showed.** A thief and three liars broke an epoch into over 1,024 spans on all servers. A new disk never got the saved
batches in the later spans, and said that it lacked nothing saved.

**Cause.** Repair dropped the spans of an outline that it had no room for, and took the rest for that peer's whole answer.

**Fix.** The last spans are folded into one that covers all their indexes, and that no server holds. Those indexes are fetched whole.

**Cost.** Such an epoch is fetched again about once a minute, for as long as the server's digest of it differs from that of four peers.

**Test.** `TestAThousandSpansDoNotHideSavedBatchesFromRepair`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
