# A shared pipe, a refusing receiver and many holes still cost a feed or a watcher

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If another program writes to `tail`'s pipe, lines that die in it are not written again. A receiver that answers 403 to one line holds up the feed. A watcher gives up the oldest of over 64 holes in one life, and one that begins in an outage can tell of a restart from just before.

**What to do.** Give a feed its own pipe, or use `--post`.

**Breaks.** 135, 138.

**Shown by.** No marked test yet.

**Found by** a review of the fixes for feeds.

**Cause.** Nothing shows whose lines are in a shared pipe. A 403 does not say whether it is for the line or for the sender. The holes have a bound, and in an outage nothing says how far a life has got.

**What is left to try.** Have the exit code say that a pipe was shared, and give each hole that is given up an event.
