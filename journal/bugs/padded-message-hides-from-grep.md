# A long journal message can hide from grep

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** Whoever can pad a journal message to over about 170 kB with control characters has it saved as an array of numbers. Nothing is lost, but a search for its text does not find it, and no finding says so. Search for `"MESSAGE":[` too, and decode what has no `__TEXT`.

**Shown by.** `TestPaddingCannotHideAMessageFromGrep`.

**Found by** a reading of the journal's reader.

**Cause.** The escape of a control character takes six bytes. If the entry is then over 1 MiB, `appendEntry` falls back to arrays for all the record's values that are not plain text, and leaves out the readable copies. This is no impossibility, since the reader knows when it does that.

**What to try.** Keep a readable copy in which each run of control characters is one U+FFFD. Where even that has no room, seal a note.
