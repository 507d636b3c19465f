# Revocations can fill the cluster file, and then no breach can be answered

Open.

**How it shows.** After some 14,000 single revocations, or one and a third of 40,000 hosts at once, nothing can be revoked, re-keyed or held.

**Cause.** Each revoked host is listed twice and for ever, and the file keeps no reserve.

**What is left to try.** No fix has been built yet. The list should be compact, and a reserve should be kept for re-keying, holds and keys.

**Test.** `TestRevokedHostsNeverKeepTheAuthorityFromAnsweringABreach`. Expected to fail.
