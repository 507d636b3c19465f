# A misspelt hold on a registrar's host succeeded, and kept nothing

Fixed.

**Found by** an independent tester.

**How it showed.** With a registrar for `web-*`, `hold case-17 --hosts web-01` exited with 0, and so did `publish`. The next expiry deleted the entries of web-1.

**Cause.** `hold` skipped its check for any pattern under a registrar, whose hosts are not in the authority's register.

**Fix.** The authority does know those hosts, from the sightings of the weekly expiry. `hold` now refuses a pattern that covers no enrolled, sighted or purged host, and no whole pattern of a registrar, unless `--future-hosts` is given. A pattern that is on hold already is not checked again.

A check in `publish`, as for revocations, lost: servers cannot see a quiet hold's pattern, and no file says whether a hold was meant for future hosts.

**Cost.** A hold on a registrar's host that is newer than the last expiry, or was still in its first epoch then, needs `--future-hosts`, [unless it is revoked](runbook-fails-for-a-new-host.md). Its spelling is then the operator's to check.

**Test.** `misspelt-orders.txtar` in `test/operator`.
