# Evidence could lower a cut that no hold had overtaken

Fixed.

**Found by** an independent tester, by reading. No release had the bug.

**How it showed.** We forged evidence with a host's stolen keys and a grant. It had a thief's epoch below a signed cut, [a lowered cut](whole-rebuild-misses-held-entries.md) before that, and the servers' statements after it.
With no hold anywhere, `verify` called it `intact`, with six entries of the thief's. A lowered cut also made a thief's entries valid beside a rival in the same bundle: one that the receipts file names, one with the same
numbers, or a fork. An honest rebuild would have passed over such a receipts file too. Between two neighbouring epochs, the record hid a broken link without any finding.

**Cause.** The verifiers checked the cut's signature, and then treated it as if the authority had named the epoch to which it was lowered. A signed cut's checkpoint beats every rival, and ends all doubts from before it.

**Fix.** A lowered cut explains what is missing, and makes no entry valid. Its epoch is judged as it would be without it. Both verifiers refuse it unless the cluster file or the last sealed hold contests it, and the epoch opens.
It counts for nothing unless an epoch is missing before it. A rebuild writes the sealed hold that contests it, even if no statement shows the cut.

**What we did not do.** An honest rebuild also wants the next epoch to vouch for this one, with receipts if it is unmarked. We planned to put that into the record. But a forger with the host's keys would mark his epoch and sign its successor,
so the check would stop nobody. To demand receipts of marked epochs too would lose held entries whose receipts were never sealed. So an investigator can still leave out every rival, as in
[any evidence](../../docs/formats/evidence.md#what-a-bundle-proves-and-on-whose-word). The lowered cut then adds only that numbers which the authority has ordered deleted are called expired.

**Cost.** Evidence with a lowered cut and no contesting hold is refused. Only unreleased builds could write that, and only under a quiet hold.

**Test.** `TestOnlyACutThatAHoldContestsCanBeLowered`, `TestALoweredCutMakesNoEntryValid` and `TestALoweredCutExplainsNothingBetweenNeighbours` in `rebuild`, whose bundles are in `testdata/held.json`.
`TestARebuildReadsWhatIsOnAQuietHoldBetweenTwoCuts` in `test/attack` has the honest case.
