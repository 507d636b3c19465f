# After `stop` and the weekly expiry, routine enrollment takes a thief's new keys

Open.

**Kind.** Security.

**Effect.** If a stolen host was ended by `stop` alone, `registrar enroll` takes new keys for it after the weekly expiry. `revoke` keeps them out.

**Shown by.** No marked test yet.

**Found by** a review of [the fix for purged hosts](purge-lets-a-revoked-host-back-in.md).

**Evidence.** It was only read.

**Cause.** After the weekly expiry, a stopped life looks like a retired one, whose host may be enrolled again.

**What is left to try.** Let the order say that it came from `stop`, and demand `reinstall` after such a one. No fix has been tried.
