# Giving up a restored authority's branch stopped all expiry

Fixed.

**Found by** an independent tester.

**How it showed.** A restored authority released a quiet hold beside a public one, and then gave up its branch, as the runbook allows. Every `publish` and `expire publish` failed, and no server took any cut. That breaks promises 48 and 51.

**Cause.** The release awaited a cluster file that was never published. The servers kept the hold, and the authority, for which a release is final, signed no cut that names it.

**Fix.** `join` and `expire sign` drop a release that awaits a file which the authority's own does not include. The next `expire sign` gets the hold back from the servers and says so, and it can then be released again.
We did not sign the release anew, since the branch that was given up may have had the hold that replaced it.

**Test.** `TestAReleaseIsGivenUpWithItsBranch` in `internal/authority`.
