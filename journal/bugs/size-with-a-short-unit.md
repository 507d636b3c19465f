# `--buffer 512M` was refused

Fixed.

**How it showed.** `emit` called that size bad usage, although most tools take it.

**Cause.** Sizes had only the units `MB`, `MiB` and their like.

**Fix.** Every flag for a size also takes `K`, `M`, `G` and `T`, which are powers of 1,024 as in GNU's tools, and `Ki` to `Ti` and `KB`. `Mb` is still refused, since it may mean bits.

**Cost.** None.

**Test.** `TestSizes`.

**Found by** a review.
