# An audit skimmed an epoch although three servers listed a rival checkpoint

Fixed.

**Found by** the first test of promise 67.

**How it showed.** Seven servers agreed on an epoch, and the other three listed a rival checkpoint. The audit did not fetch that, and so did not report it. No run of the programs is on record.

**Cause.** Nobody further was asked once seven servers were heard (R18). Such a rival cannot have been saved, but it shows that the host's keys are stolen.

**Fix.** An audit also asks each server whose outline has a second checkpoint that it does not know. If that is signed, it reads the epoch's headers.

**A wrong test.** The first test's servers listed the rival in a second outline of the same epoch, which no server does, and which ends a listing. With one outline, the rival was missed only if none of its holders happened to be asked for the checkpoint. The test now tries each place for them.

**Options that lost.** To read the headers whenever a rival is listed would let one liar end all skimming.

**Cost.** A liar who lists false rivals is asked for them, and waited for, until it is doubted like any other that wastes time.

**Tests.** `TestAnAuditReadsTheHeadersOfAnEpochWhoseRivalIsOnlyListed` and `TestLiarsWhoListFalseRivalsCostAnAuditNoEntry`.
