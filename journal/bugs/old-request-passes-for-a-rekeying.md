# An old request passed for a re-keying

Fixed.

**Found by** a tester of the operator's tools.

**How it showed.** `rekey` was given the request that the server had made when it was set up. It printed the words of a real change, and every later step of the runbook succeeded.
The thief's copy of the keys was still accepted as that server. That breaks promise 36.

**Cause.** A request for the keys in force was taken for a repeated command.

**Fix.** Only the last change of the cluster file may be repeated, and any command that signs nothing now says so. Any other request for the keys in force is refused.

**Cost.** `rekey` can no longer be repeated once something else has been signed.

**Test.** `TestAnOldRequestDoesNotPassForARekeying` in `internal/authority`.
