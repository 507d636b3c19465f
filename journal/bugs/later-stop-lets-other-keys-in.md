# After a `stop` of a later number, routine enrollment signed any keys for that host

Fixed.

**Found by** a review.

**How it showed.** `stop web-3/7` was published while life 2 was running. `registrar enroll` then signed other keys as life 3, although it must refuse those until life 2 is retired.

**Cause.** It took an enrollment for one that the servers have already unless its number was above all that they name, and they also name the numbers that an order has closed. So it made none of its checks.

**Fix.** Only lives that have begun count.

**Test.** `unwritten-host-stays-out.txtar` in `test/operator`.
