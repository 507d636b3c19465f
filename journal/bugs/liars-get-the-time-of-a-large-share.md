# Liars get the time that a large share needs on a narrow link

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** If a rebuild waits for a share of a batch of over 160 KiB, liars can hold it for longer than the usual minute. With a batch of 2 MB they held it for 155 s.

**What to do.** Wait, or switch the lying servers off.

**Breaks.** 43.

**Shown by.** `TestLiarsCannotHoldARebuildOverALargeBatch`.

**Found by** the developer who made a rebuild [wait for a slow holder](slow-holder-is-given-up.md), which causes it.

**Evidence.** It was shown on a simulated clock.

**Cause.** A share has up to 512 KiB, and looks like junk until it is whole. So the run's account grows by the time that four such shares need at 16 KiB/s. We chose to lose time, and not entries.

**What is left to try.** Put one question at a time to a slow server, and grow the account only by what its measured pace needs.

**What was tried.** Growing the account by one share's time, and not four, ends the liars' hold after 63 s, and the tests of slow links then still passed.
But an honest holder behind 20 KiB/s gave 0 of its 10,000 entries, since four shares were on its link together. `TestTheLargestSharesMayShareAVeryNarrowLink` now guards that.
Opening only one question to each server also gave 63 s. It was not kept, since an epoch that a thief has made slow would then hold up the others.
