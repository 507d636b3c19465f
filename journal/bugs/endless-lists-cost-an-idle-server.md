# Liars who list invented streams without end keep an idle server busy

Open.

**Kind.** Security.

**Effect.** Three liars who list invented streams without end can cost an idle server about half a core and 350 MB.

**Shown by.** No marked test yet.

**Found by** [the attacks](../attacks.md).

**Evidence.** It was measured in one early run on a busy machine, and not since: 46% of a core and 350 MB, against 1% and 48 MB.

**Cause.** Repair tries what a peer lists. It rests after 1,024 fruitless tries, which still allows each liar 120 a second.

**What is left to try.** Measure it again, and lengthen the rest for as long as a peer's lists stay fruitless. No fix has been tried.
