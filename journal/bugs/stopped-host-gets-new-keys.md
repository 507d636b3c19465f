# After `stop` and the weekly expiry, routine enrollment took a thief's new keys

Fixed.

**Found by** a review of [the fix for purged hosts](purge-lets-a-revoked-host-back-in.md).

**How it showed.** A stolen host was ended by `stop` alone. After the weekly expiry, `registrar enroll` took new keys for it.

**Cause.** The weekly order took the place of the stop, so the life looked like a retired one.

**Fix.** Servers keep a copy of each order of `stop` in `stop-orders`, for good, and pass those on. `registrar enroll` asks seven for them, and demands `reinstall` if the host's last life has one.
A stop that an earlier release has already replaced is not known any more. Revoke such a host.

**Turned down.** A mark in the weekly order would have changed a signed format that evidence carries, and would have gone with that order once the life is cut whole.

**Cost.** One more short question after each list between servers, and one when a name is enrolled again. Each stop takes about 170 bytes for good.

**Test.** `TestRoutineEnrollmentTakesNoNewKeysAfterAStop` in `internal/server`.
