# A server on probation gave a thief his seventh receipt, and saved entries were replaced

Fixed.

**How it showed.** One server signed for a batch and got a new disk. Within 10 s six more signed, so the batch was saved (R36), and the host was then stolen. The thief faked a
crash before that batch. The three servers that had missed it signed for his checkpoint, and so did the new disk. With the receipts of two liars, and of a third who turned later,
his checkpoint was saved and overruled the batch (R21). The rebuild gave his entries 6 to 10 as valid. There were never more than three faults at a time.

**Cause.** A server asks its peers only about offers within its frontier (R16), and draws that from their first lists. An old receipt can save a batch after those lists.
Probation allowed for that in the margin, but not in what the server signs.

**Fix.** After a start, a pause or a loss, every checkpoint but a life's first waits for a peer check (`repair/late_saves.go`). That ends once the probation is over
and the stream has been found settled, since the server then holds the batch and refuses by itself (R9). Batches need no such check: a thief can sign none in the past.

**Cost.** For at least 15 s after a start, a checkpoint and the batches that follow at once wait for one round trip to the peers. It lasts longer for a stream that stays unsettled.
What that costs a large fleet has not been measured.

**Test.** `TestAServerOnProbationGivesAThiefNoSeventhReceipt`, in `test/attack`, and `TestOnlyStreamsThatStayUnsettledAreCheckedAfterAProbation`.

**Found by** someone whom this entry did not record when it was written.
