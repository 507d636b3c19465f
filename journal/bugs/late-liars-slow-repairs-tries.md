# Liars who ended each slice late made repair's three tries take many minutes

Fixed.

**Found by** a review.

**How it showed.** A thief left an epoch of 100 badly signed batches on one honest server and three liars. The liars answered after 1.9 s, at too great a length, and one index further each time.
On a simulated clock, a new server was not ready after eight minutes. With the epoch on six honest servers too, it was ready at once.

**Cause.** A stream counts as tried only after [three tries](thief-and-liar-starve-repair.md), and each slice of a try had its own time.

**Fix.** The slices of a fetch that bring nothing share the visit's one patience. After that, a peer that ends such a slice is left out of that try, and counts as not having answered. The server is now ready after 90 s.
The bound ends with the sixth try, since an honest peer on a slow link may need longer to get past a thief's rivals.

**Cost.** Such a peer's epoch may be repaired only at the sixth try. Until then its stream is unsettled, and the server is out of the margin.

**Test.** `TestLiarsWhoEndEachSliceLateCannotKeepAServerUnready` in `internal/server`.
