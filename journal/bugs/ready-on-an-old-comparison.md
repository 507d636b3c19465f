# Among 40,000 hosts, a server says `ready` on a comparison that is older than half a minute

Open. What `status` promises is corrected, but why the server missed those batches is not traced.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** In a large fleet under load, a running server can miss batches and stay `ready` for up to two minutes, until its next comparison. `status` prints the time before which its margin holds.

**What to do.** Go by the time that `status` prints, or use `status --wait`.

**Shown by.** No marked test, since it has shown only in a large fleet under load.

**What it did.** In a large fleet under heavy load, `status` without `--wait` can call a server `ready` on a comparison of up to a minute ago, where the limits name 30 s. It shows that age.

**Found by** a review of [a fix that had changed only the lab](lab-judged-an-old-comparison.md).

**Cause.** Nothing bounded the age of the comparison behind `ready`. The lists are 30 s apart, and a long one also waits while live offers queue, and for the processor.

**What is fixed.** A server whose comparison is over a minute old is shown as `catching-up`, leaves the margin and fails `/readyz`. `TestTheTableTheMarginAndReadyzAgree` in `internal/cli/operate` shows that.
A bound of 30 s would be a false alarm, since a healthy server's comparison reaches that age in every turn.

**What is left.** Reading the lists more often would take more of a fleet's links, and was not tried. Why the running server had missed those batches is not traced, and the lab still allows two minutes.
It cannot be held to 30 s before the product is, or `many-hosts.json` would fail by chance.

**The promise.** `status` has always printed the true age, and the time before which its margin holds. Promise 39 named no time, and the limits named 30 s. Promise 39 now speaks of what was saved
before the printed time, which is at most two minutes ago: one for the comparison, and one for fetching what that has shown.

**Test.** `TestAComparisonCountsForAMinuteAndStatusSaysHowOldItIs`.
