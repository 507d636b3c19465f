# A log that is given its size by a last byte other than NUL is not read as it is filled

Open.

**Effect.** If a writer sizes its log by writing a byte such as a space at its end, and then fills it through a mapping, later lines are not read. There is mostly a `cut` finding, but one run had none.

**Breaks.** 10.

**Kind.** Lines can be lost before they are sealed.

**How it showed.** Eight of nine lines were missing.

**Cause.** [Only NULs at the very end count as padding](mapped-log-is-not-read.md). No fix has been tried.

**Shown by.** `TestALogThatIsSizedByASpaceIsReadAsItIsFilled`.

**Found by** an independent tester.
