# One liar could have `hosts` call a life on hold expired

Fixed.

**How it showed.** The investigator's cluster file was from before a hold. A liar answered first, kept the newer file to itself, and showed a cut of the whole life
that no honest server had obeyed. The census was complete, and listed the life as expired.

**Cause.** The cut was judged by the file that was known when it came.

**Fix.** Whole cuts are set aside, and judged by all known files once the servers have been heard.

**Cost.** None.

**Tests.** `TestACensusWeighsACutByTheFileThatItEndsWith`.

**Found by** someone whom this entry did not record when it was written.
