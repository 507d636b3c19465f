# The weekly expiry stopped a host that had come back

Fixed.

**Found by** an independent tester.

**How it showed.** A retired host was down when `expire ask` ran, and then came back and saved. `expire sign` and `expire publish` stopped it for good, with its unsaved entries. That breaks promise 117.

**Cause.** The answers count for three days, since the authority is offline, and nothing looked again.

**Fix.** `expire publish` asks for the ends again. It sends an order only if seven servers hold no later epoch, or the life is refused already. A refuted order is named and left out. One that is neither proven nor refuted is left out too, and the command fails. The orders of `stop` still have no conditions.

At first no server refused an order that it could refute, so [whoever had the file](refuted-order-can-be-handed-in.md) could still misuse it.

**Cost.** Publishing retirements takes two more round trips, seven ready servers, and an identity that sees those hosts.

**Test.** `TestTheWeeklyExpiryDoesNotStopAHostThatHasComeBack` in `test/operator`, and `TestAnOrderIsPublishedOnlyOnFreshProof` in `internal/protocol/retiring`.
