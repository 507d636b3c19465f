# A second stop hid the backlog of the first from `search --until`

Fixed.

**How it showed.** A host stopped in the window, ran for a second after it, and stopped for an hour. A line of a followed file from the first stop was sealed after the second. In a test, the search was `intact` with no hit.

**Found by** an independent tester, who read the code.

**Cause.** Only the window's own findings decided how far the search read on. Senders were covered, since any later match of theirs makes the host `open`.

**Fix.** If a host may have files or a journal, a stop or a trouble that begins within 90 s of its return carries the backlog on, and the search reads further. A host that has run for longer has read its files, or has sealed that it is behind.

**Cost.** Such a host is read to the end of a crash loop, and its matches up to there are marked hits.

**Test.** `TestASecondStopJustAfterTheFirstCarriesItsBacklogOn`.
