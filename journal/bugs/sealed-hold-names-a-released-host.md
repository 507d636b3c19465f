# A quiet hold told a server which of the once held hosts it covers

Fixed.

**Found by** an independent tester, in two runs of two. [The fix of a swap of holds](release-before-hold-erases.md) had caused it.

**How it showed.** Public holds on two hosts were released, and that was published. A quiet hold on one of them followed. One server's disk then told which, although R33 says that only the authority can read a sealed hold's hosts.

**Cause.** A sealed hold names the versions of the cluster file that it must precede. It named only those that had released its own hosts, and every server knows what each version has released.
`release` had the same mistake for the quiet holds that stood already.

**Fix.** A sealed hold precedes every release of a public hold, whatever the hosts.

**The options that lost.** The names cannot be keyed, since `publish` must read them and has no secret. A second file for `publish` alone would be one more to carry, and to forget it would lose entries.

**Cost.** While any quiet hold stands, a file with a new release goes out only once seven servers have `sealed-holds`. A hold that was sealed before this fix keeps what it has named.

**Tests.** `TestASealedHoldPrecedesEveryRelease` in `internal/authority`, and `quiet-hold-after-a-public-one.txtar` in `test/operator`.
That script had demanded the leak, and a review found it rightly reversed, but weaker in two places. Any other error passed for a file that was sent, and an earlier release hid whether that of the same hosts holds a file back.
It demands both again, and fails if either `hold` or `release` ties nothing.
