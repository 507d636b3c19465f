# A slow or failed flush of the journal repeats records

Fixed.

**How it showed.** A real journald was made to take eight seconds over moving its records from memory to the disk, or was killed meanwhile. Up to 50 records that had come in together were in the stream twice, with no finding, in six runs of six.

**Cause.** The emitter [waits five seconds](journal-flush-repeats-records.md) for the files in memory to go. After that it took the copies for new records.

**Fix.** If the files are still there, it reads them to their end by themselves. Any record of another series with the time of the last of those is then a copy of one that was read, and is passed over.

**Cost.** One more run of `journalctl`. A start during such a move waits the five seconds again.

**Test.** `TestInputsWithARealJournald`, in the cases `flushed-slowly`, `flushed-unread` and `flush-killed`.

**Found by** someone whom this entry did not record when it was written.
