# A purge that was suspended half way could leave a thief's epoch valid

Fixed.

**Found by** a review of [the fix for other purges](purge-makes-a-thiefs-batch-valid.md). It was shown on scripted hosts only.

**How it showed.** A hold suspended a purge that six honest servers had carried out. The seventh never had the host's unmarked epochs, and had kept a thief's rivals, which three liars served too. Those came back as valid, which breaks promise 16.

**Cause.** A suspended order no longer names its epoch. A rebuild took it to begin after the last epoch that four servers have, which is true only if all honest servers had carried it out, or none.

**Fix.** Under a suspended order, every unmarked epoch of that life counts as the one before the purge. Its entries are exported apart, unless trusted receipts stand for them.

| Option that lost | |
|---|---|
| The order keeps its epoch | Earlier releases would refuse that cluster file, just when a hold is placed. It does nothing for earlier orders. |
| Take an epoch if the next checkpoint has seven receipts | A thief can have those, for numbers that the host has left out. |

**Cost.** A hold in the cluster file that follows a purge now takes the proof from that life's unmarked entries, as any purge does from [the epoch before it](purge-withholds-the-epoch-before-it.md). `hold` says so first.
A quiet hold leaves the order as it is, and costs nothing. Nor does anything change for epochs since the switch to agreement.

**Test.** `TestWithoutAgreementASuspendedPurgeMakesNoThiefsEpochValid`.
