# After `revoke host '*'`, a registrar signed the keys of a host that had not yet written

Fixed, for a registrar that keeps its folder. [One that does not](registrar-without-its-copies.md) has its own entry.

**Found by** a review of [the fix for orders that name their host](unwritten-revoked-host-is-enrolled-again.md).

**How it showed.** A registrar's host had never written when the fleet was revoked, and `registrar enroll` signed its old request again. That breaks promise 35.

**Cause.** A registrar remembered nothing, and no server has heard of such a host.

**A wrong proof.** We had held that to refuse the old request is to refuse every new name for ever. An independent tester pointed out that a request could show that it is newer than the order.

**Fix.** The registrar [keeps what it has signed](revoked-keys-return-after-a-retirement.md), and that entry weighs the tester's idea too.

**Test.** `TestOrdersThatMatchNoLife` in `test/operator`.
