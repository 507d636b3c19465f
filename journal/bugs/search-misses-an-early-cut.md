# A search exited with 0 over a hit that an early cut had taken

Open. It is fixed for every life of which anything is kept.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If a life was cut whole with `--by-servers-dates` while the servers' clocks were behind, a window after the cut's date does not report its entries as expired. The host is called stopped or `absent` for a time in which it wrote.

**Breaks.** 80.

**Shown by.** `TestAWholeCutThatIsDatedTooEarlyIsStillReported`.

**How it showed.** All servers' clocks were 60 days behind while a host wrote, and during an expiry with `--by-servers-dates`. Afterwards a search of the seconds around a deleted entry said "covered in full". The promise check had twice lacked such a hit.

**Cause.** A rebuild reported a cut only if the cut's date reached the window, and that date came from the slow clocks.

**Fix.** A cut is also reported if the window begins before the first checkpoint that is kept. Both verifiers do so. That a life was cut whole under such clocks still shows only in the report's caveats and list of cuts: nothing of it is left that could refute the date.

**What is left to try.** This was first called a limit, and a review refuted that. The histories look the same to a rebuild, but not to the expiry, while the life's last header still exists. The cut could carry that header's time, or say that no sighting backs its date, and a rebuild could then add the doubt. Either changes the cut's format, and neither has been tried.

**Tests.** `TestACutThatIsDatedTooEarlyIsStillReported`.

**Found by** the promise check, and traced by an independent tester.
