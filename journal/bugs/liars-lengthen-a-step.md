# Three liars made one step of the tracker as long as a pause

Fixed.

**How it showed.** With 40,000 hosts to refill, three liars who listed 128 stretches for each made a step about eight times as long, and
over two seconds. The server would take that for a pause, begin a new round, and read the same lists again.

**Cause.** A claim kept only 16 stretches, but all 128 ranges of doubt, and the tracker's work goes by the range.

**Fix.** A claim keeps four ranges. The narrowest gaps between the others are put in doubt too, which is always safe.

**Cost.** A pass may compare some epochs of a fragmented stream that it need not have. A step that takes two seconds for any other reason still counts as a pause.

**Test.** `TestThreeLiarsCannotMakeAStepAsLongAsAPause`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
