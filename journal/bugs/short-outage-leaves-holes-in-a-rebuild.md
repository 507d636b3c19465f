# An outage of two seconds leaves holes in a running rebuild

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If seven servers restart during a rebuild, it leaves out the entries that it was reading, whatever `--patience` is. It says `incomplete` and names them. Run it again.

**Breaks.** 3, 37.

**Shown by.** `TestARebuildOutwaitsAnOutageOfTwoSeconds`.

**Found by** an independent tester.

**Evidence.** It was shown on the programs, twice. Seven servers were killed during a rebuild with `--patience 60s`, and started two seconds later. It left out 51,000 and 26,000 of 250,000 entries. A pause of the same servers gave `intact`.

**Cause.** `tryAgain` in `gather` makes three tries, 100 ms apart, whatever the patience. The chunk is then settled as unavailable.

**What is left to try.** While an epoch lacks shares because calls fail, keep calling for the patience, charged once to the run. No fix has been tried.
