# Liars who list invented streams without end keep an idle server busy

Open.

**Kind.** Security.

**Effect.** Three liars who list invented streams without end cost an idle server about 4% of a core and 130 MB.

**What to do.** Re-key the servers that were taken.

**Shown by.** `TestEndlessListsAreReadSeldomAndSetOffNoQuestions`.

**Found by** [the attacks](../attacks.md).

**Evidence.** In one run of two minutes beside three `garbage` servers, an idle server used 5% of a core and at most 216 MB, against 1% and 82 MB before. An early run, with an older repair, gave 46% and 350 MB.

**Cause.** A server reads up to 65,536 unknown stretches of each peer every 30 s, and keeps them. It asks no honest peer about them.

**What is left to try.** Lengthen the rest for as long as a peer's lists stay fruitless. That must not slow a new disk, to which honest lists look the same until four peers are up. No fix has been tried.
