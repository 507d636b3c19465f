# A host still hung up on a slow link whose bytes it could not see move

Fixed.

**How it showed.** `TestAHostOnASlowLinkSavesTheBacklogOfAnEarlierRun` failed now and then, with nothing saved for over 25 s. Its link takes all bytes at once, as a proxy does, and
the host hung up on servers in half of the runs. And over a link of 48 KiB a second that showed its progress only in steps, an entry of 1 MiB was unsaved after 112 connections.

**Cause.** A host puts five seconds of offers in a link, but gave a connection up after four silent ones. What it then sent again queued behind what it had given up.
The first hang-up earned one second more for the next connection, and the answer to that connection's checkpoint took the second back. So the patience never grew.

**Fix.** An echo may take longer by eight times what the last save took, and by at most 8 s. Answers take earned patience back only once a connection has had them in ten different seconds.
In 30 runs of that test the host then hung up on nobody, and the large entry is saved.

That test had [two more causes](words-out-of-step.md) of long gaps.

**Cost.** While saves take a second or more, a dead connection is given up after 12 s, where it was 4 s. Nothing changes while they take under 125 ms.

**Test.** `TestSlowSavesEarnAConnectionTheTimeForItsQueue` and `TestPatienceGrowsAlthoughEachConnectionBeginsWithAnAnswer`.

**Found by** someone whom this entry did not record when it was written.
