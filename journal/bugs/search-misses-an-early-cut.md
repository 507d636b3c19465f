# A search exited with 0 over a hit that an early cut had taken

Limit. It is fixed for every life of which anything is kept.

**How it showed.** All servers' clocks were 60 days behind while a host wrote, and during an expiry with `--by-servers-dates`. Afterwards a search of the seconds around a deleted entry said "covered in full". The promise check had twice lacked such a hit.

**Cause.** A rebuild reported a cut only if the cut's date reached the window, and that date came from the slow clocks.

**Fix.** A cut is also reported if the window begins before the first checkpoint that is kept. Both verifiers do so. That a life was cut whole under such clocks still shows only in the report's caveats and list of cuts: nothing of it is left that could refute the date.

**Tests.** `TestACutThatIsDatedTooEarlyIsStillReported`.

**Found by** the promise check, and traced by an independent tester.
