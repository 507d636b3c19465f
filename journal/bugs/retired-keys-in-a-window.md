# In a window, retired keys forge a date or a fork

Fixed.

**How it showed.** A thief with three liars and one retired server key got his entries `intact` in a window, witnessed a year before they were written. With four retired keys
the host's saved entries became a fork. A rebuild of the whole life was right in both cases, and `verify` agreed with the wrong answers.

**Cause.** Receipts count under the highest version of the cluster file that the life has named. A window knew only the epochs that it read, and in those the thief chose the version.

**Fix.** If any key has been retired since the version of a window's first epoch, the rebuild first reads all earlier checkpoints, as an audit does. If one of them had left such a key
behind, it reads the life from its start. The fold then takes the version from the first epoch whether or not it accepts that epoch, since a forged receipts file could have it rejected.
`verify` and the Python verifier do the same.

**Cost.** After a re-keying, a window over older data costs as much more as an audit of the life up to there, until those data expire. No further secret is read, and the evidence does not grow.
That no earlier checkpoint names a newer file is the word of the investigator who signs the evidence.

**A life that is stolen before its first epoch** had no version to go by either. An enrollment now names the version of the last re-keying, and servers take nothing from the life until they have it.
So receipts are checked under that version at least, whatever a checkpoint names. An enrollment is longer by 4 bytes for that, and a host that is enrolled between `rekey` and `publish` waits for the second.

**A life whose honest epochs have all expired** had only the enrollment's version left. A cut could name the highest version of what it deletes, but seven servers would have to read every checkpoint for that.
Instead the epoch that names the version is kept. A re-keying has its date in the cluster file, and a server consents to no cut at a checkpoint that does not name it, if anything up to there was received after that date.
So a thief who names an old version keeps the life from being cut any further, until it is revoked and cut whole. The same holds for an honest host that wrote its last epochs between a `keygen --rekey` and its `publish`.
For other hosts a cut that falls into that time is put off until the next asking. The date [takes two clocks](misdated-rekeying.md).

**A cut at a checkpoint that does not open** still lost the version. A thief names the re-keying in a checkpoint whose key shares do not fit together, which no server can see, and the servers consent to a cut there.
A rebuild took its version only from checkpoints that it accepts, so a later window was `intact` with forged dates. The checkpoint of a cut now raises the version whether it opens or not, in both verifiers. That costs nothing.

**Tests.** `TestRetiredKeysCountForNothingInAWindow` in `test/attack`. `TestAWindowTakesItsVersionFromItsFirstEpoch`, `TestRetiredKeysCannotDateALifeWithoutAnHonestEpoch`,
`TestRetiredKeysCannotDateALifeThatIsCutAtItsLastHonestEpoch` and `TestRetiredKeysCannotDateALifeThatIsCutAtACheckpointWhichDoesNotOpen` in `rebuild`. `TestALifeWaitsForTheVersionThatItNeeds` and `TestNoCutTakesTheLastEpochThatNamesARekeying` in `internal/server`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
