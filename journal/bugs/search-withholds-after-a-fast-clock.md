# A search without an end withholds matches after a clock that was ahead

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If a host's clock was ahead for a moment, `search --since` can leave out its later matches, also those with the right time. It says `open`, and names the clock as a blind spot. Rebuild that host without an end.

**Breaks.** 80.

**Shown by.** The scenario `clocks` of `make promises`. It has no marked test yet.

**How it shows.** With seed 93107, at 7b6c912c, four hosts had clocks that were 150 s to two days ahead, for up to 12 s at a time. A search with only `--since` lacked 495 saved matches, of which 366 had the right time.

**Cause.** We infer it from the blind spots. A search without `--until` chooses an end of its own. R23 then withholds whatever follows an entry that claims a time beyond the end, although nobody asked for one.

**Found by** the promise check.
