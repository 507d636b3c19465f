# A RELP client whose window is always full is held back with no finding

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** While saves go on, a RELP client with a small window can fall far behind in a burst. Its lines are sealed late, with no finding, so a search of their time can miss them and exit with 0.

**What to do.** Keep the guide's `windowSize="4096"`, and search a later time too.

**Breaks.** 26.

**Shown by.** `TestARELPClientWhoseWindowIsAlwaysFullIsHeldBack`.

**Found by** an independent tester. With rsyslog's default window, a line behind 40,000 others was sealed 23 s late.

**Cause.** A client counts as held back only once it has been [silent for a second](small-relp-window-is-held-back-in-silence.md) while it is owed an answer. A full window that turns ten times a second never is.

**What was weighed.** To count a session that is always owed its greatest number of answers would also catch a client that logs at an even, low pace, and fail its host's `/readyz` for good.
A rule would have to see that messages come only just after answers. None has been built.
