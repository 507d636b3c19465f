# The runbook for a host that was taken over failed for a registrar's new host

Fixed.

**Found by** an independent tester, who followed the guides as a new user.

**How it showed.** `revoke host web-32` succeeded. The runbook's next line, `hold --hosts web-32 --quiet`, exited with 1 and asked for `--future-hosts`.

**Cause.** `hold` [refuses a name that the authority has never met](hold-on-a-misspelt-registrars-host.md), and it meets a registrar's hosts only at the weekly expiry.

**Fix.** `hold` accepts a name that a revocation spells out. `publish` checks that name against the servers, and exits with 4 if it matches no host.

**The option that lost.** The runbook could give `--future-hosts`. A slip in only the second command would then keep nothing, and nothing would show it.

**Test.** `new-host-taken-over.txtar` in `test/operator`.
