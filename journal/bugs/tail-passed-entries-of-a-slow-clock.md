# `tail` passed over entries that were sealed while the clock was set back

Fixed.

**Found by** an independent tester. The seeded comparison with a rebuild found the third form.

**How it showed.** A host's clock went back a day for entries 2 and 3. `tail --once --cursor DIR --since 1h` wrote 1 and 4, and exited with 0. The same happened to a clock that was behind across the start,
and to a new life with a slow clock if the tail had begun in an outage. That breaks promise 135.

**Cause.** A life's first reading filtered each entry by its time, as a rebuild does, while the mark passed them all.

**Fix.** A time chooses only the first place. That is the first one that claims the time, or follows the end which the servers had when the tail began, or begins a life that servers first saw later.
Where a rebuild would doubt that entries lie before the window, a `clock` finding names them. A fold without a follower is unchanged, so `verify` answers as before.

**Cost.** A first reading may have entries that claim a time before `--since`.

**Test.** `TestATailTellsWhatAClockThatWasSetBackHasSealed`, `TestATailNamesWhatOnlyAWrongClockPutsBeforeItsStart` and `TestATailThatBeginsInAnOutageTakesAllOfANewLife`.
`TestABackdatedCheckpointHidesNothingFromATailThatBegins` had demanded the wrong answer, and now demands the entries too.

**Wrong guesses.** We thought of beginning at any checkpoint that the servers saw after the start. That would write a whole backlog, whose times are true, for a `--since` that excludes it.
