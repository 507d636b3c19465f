# A position was spooled past a loss before its note was

Fixed.

**How it showed.** A journal had gaps of 1 and of 500 records. The second was noted twenty entries late, so a range round it had no finding. After a kill it was never noted. A kill also lost the note of a followed file that had changed without growing for a second time.

**Cause.** Repeated `dropped` reports were added up in memory for ten seconds, while the position moved on and was spooled. The follower put its note off in memory too. And on a full disk a position could find room where the note before it had found none.

**Fix.** A position takes all the notes that are owed or waiting into its own batch, and the room for both is promised together. Sixteen gaps in ten seconds each get a batch cut at their exact place. The follower keeps in the position that it has put a note off, and a start seals it.

**Cost.** Up to sixteen more batches in ten seconds for a journal with gaps, and a finding for each batch that has further ones. A log on a full disk costs two more positions in ten seconds. Its position is a byte longer while a note is put off, and an older version cannot read that.

**Test.** `TestInputsWithARealJournald`, in the case `many-gaps`, and `TestAKillDoesNotLoseANoteThatWasPutOff`.

**Found by** a tester of the clients and connectors.
