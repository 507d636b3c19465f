# Repeating the steps that enroll hosts can leave new ones out

Fixed.

**How it showed.** A second `keygen` printed nothing, which emptied the host's request, and `enroll` then left that host out and exited with 0. A revoked host's old request made `enroll` refuse all others too.
Repeating `enroll` took away an earlier `--until`. And if the emitter's unit was started before the host was enrolled, it could never read the keys that root made afterwards.

**Cause.** `keygen` refused a folder that had keys. `enroll` took all requests or none, and the register kept no end. systemd hands a folder to the unit's user only once.

**Fix.** For the same role and name, `keygen` prints the stored request again. `enroll` names each request that it cannot read or refuses, signs for the others, and exits with 3. Where two new requests
claim one name or one key it refuses both, since the thief's may be the first. The register keeps each life's end. Run as root, `keygen` and `install` [write a host's identity as its owner](root-follows-an-emitters-links.md).

**Cost.** `enroll` has a new exit code. An end can be moved as far as one likes, but not taken away.

**Tests.** `TestAHostThatRanKeygenTwiceIsEnrolled` and `TestARevokedHostsOldRequestKeepsNoOtherFromBeingEnrolled` in `test`, `repeated-enrolling.txtar` in `test/operator`, and
`TestWhatRootAddsToAnEmittersFolderBelongsToItsUser` in `internal/cli`, which needs root. The unit itself was not run under systemd.

**Found by** someone whom this entry did not record when it was written.
