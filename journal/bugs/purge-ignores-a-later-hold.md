# A purge erased what a later hold in the same file covered

Fixed.

**Found by** an independent tester.

**How it showed.** A purge was signed, then a hold on that host, and then the file was published. None of 5,000 entries came back. That breaks promise 75.

**Cause.** Only a join suspended a purge. `hold` took each purge for one that was carried out already.

**Fix.** `hold` suspends the purges of its hosts, so no file both holds a host and orders it erased. We did not have servers ignore such a purge instead: both verifiers would need the same rule, and old evidence would change its meaning.
A quiet hold cannot suspend a purge, since hosts would see that. It says so, as it does of a signed cut.

**Cost.** The authority cannot know whether a purge was carried out, so it suspends those too. Servers then compare with their peers again, and keep whatever was left of the flood. After the release, the purge has to be ordered again.

**Test.** `TestAHoldSuspendsThePurgesOfItsHosts` in `internal/authority`.
