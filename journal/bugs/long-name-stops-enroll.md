# One long name kept other hosts from their enrollments

Fixed.

**Found by** a tester of the operator's tools.

**How it showed.** With a request whose name had 252 or 253 letters, `enroll --out` wrote the files of only a random part of the fleet, each time that it was run.

**Cause.** That name with `.pem` is too long for a file, and the command ended at the first error.

**Fix.** It writes all the others, names that host, and exits with 3, as for any request that is left out. Such a host is enrolled without `--out`.

**Cost.** None.

**Test.** `long-host-name.txtar` in `test/operator`.
