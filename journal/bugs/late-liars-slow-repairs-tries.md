# Liars who end each slice late make repair's three tries take many minutes

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** With a stolen host's bad epochs, liars who answer as late as they may can keep a refilling server from being ready for many minutes.

**Breaks.** 42.

**Shown by.** No marked test yet.

**Found by** a review.

**Evidence.** It was only read.

**Cause.** A stream counts as tried only after [three tries](thief-and-liar-starve-repair.md), and each slice of a try has its own time.

**What is left to try.** Bound the time that one stream may take without progress. No fix has been tried.
