# One stolen host and one liar starve repair, and keep a server unready

Fixed.

**How it showed.** A thief leaves 64 epochs of badly signed batches that claim many entries. One liar claims them too, and answers their fetches late and
at too great a length. On an empty disk, an honest host's 640 epochs were back after 60 s instead of 2, and the server was not ready after 73 s instead of 5.

**Cause.** Each go at such an epoch reserves the largest room, of which there are about eight, in the order of asking. All 64 asked at once.
And the stream counted as tried only after three tries at the whole page.

**Fix.** The fetches of one visit share a window of half the memory, and only the oldest may go beyond it. Once one has failed, the later ones that would have to wait are put off to the next page.
So the three tries are at the first bad epoch and a few more. The honest host is now back after 5 s, and the server is ready after 34 s.

The first version ended pages of small epochs early too, and went on with fetches beyond a page's end. A thief's 400 small epochs then took over three times as long. A page of those now always fits.

**Cost.** One loud host alone is refilled with four of the largest epochs in flight and not eight, and with one after a failure. That was not measured on a long link.
Liars who end each slice late [have a bound of their own](late-liars-slow-repairs-tries.md). Several thieves each take their turn at the memory.

**Test.** `TestOneThiefAndOneLiarCannotStarveRepair` in `test/attack` (tag `slow`), and `window_test.go` in `internal/server/repair`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
