# A search without an end called a host covered whose clock had just been put back

Fixed.

**Found by** an independent tester. 4896868c has it too.

**How it showed.** A running host's clock was put back by a day for a moment, after the end that the search then chose, and a match was saved. `search --since` exited with 0, with no hit and no blind spot.
`rebuild --since` said that the clock looked wrong. It lasted until the chosen end had passed that moment, so for up to 90 s.

**Cause.** Of the reading after the chosen end, only losses counted. But that reading relies on the clock too: it gives only what claims a time after that end.

**Fix.** The chosen end divides a stream only while its clock is right. A finding of a wrong clock after it is a blind spot, and leaves the host `open`.
The host is then read again from the window's start, since an entry may claim a time between that and the chosen end. A jump that a pause can explain changes nothing.

**Test.** `TestAClockThatIsPutBackAfterTheChosenEndLeavesItsHostOpen` and `TestAPauseAfterTheChosenEndLeavesItsHostIntact` in `internal/investigate/search`. The tester's script passes.
