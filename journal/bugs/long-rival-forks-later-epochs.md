# A thief's long branch forks what a host saves in later epochs

Limit. In epochs from before the switch to agreement, a thief and three liars can have forked up to two million entries that a host saved after a crash. Either branch may be the saved one, so `fork` is true.

They are exported apart, and are valid with the host's own receipts file and `--trust-receipts`. No new case can arise, since [nothing is written without agreement](../only-with-agreement.md).

**Tests.** `TestAnOldLongRivalForksWhatAHostSavesInLaterEpochs`, and `TestTheTwinOfALongRival` for both histories. It was shown only on scripted hosts.

**In detail.** Such a thief and three liars can take into a fork the next million or two entries that the host saves after a crash. They are exported apart, and are valid only with the host's receipts file.

**How it shows.** A host's memory is copied, and the host crashes and goes on. The thief adds batches to the epoch that has no close, and three liars and one honest server take them. They can cover 2²⁰ numbers.
Each of the host's later epochs that starts among those is one more branch of the fork. With a stale receipt for the next checkpoint he can cover twice as many. For a quiet host that may be all the rest of its life.
Its entries are exported apart, and are valid only with its receipts file. No entry of the thief's is valid there, and what was saved before the theft is not affected.

**Found by** a reviewer, in the cost of [an earlier fix](later-epoch-takes-a-forks-numbers.md).

**Cause.** The history has a twin, in which the long branch is the host's and was saved. The thief has then counted one stale receipt for the next checkpoint, and got true ones for all his later epochs, since servers compare only neighbours (R9).
To return the later epochs would make his entries valid at the numbers of saved ones.

**What was tried.** The fork no longer reaches [numbers that no host can have got to](far-rival-forks-the-rest-of-a-life.md). To cover only the numbers that the thief's entries really have would gain little, since 16 MiB hold nearly 2²⁰ empty ones.
What is left is to tell the two histories apart, which takes [proof that a batch was saved](stale-receipt-overrules.md#what-is-left-to-try).
That [was built](thiefs-receipts-file.md#a-second-round-was-built-and-left-out), and made the test below pass, but was left out for what it broke.

A later epoch was also allowed to stand in a fork if it had receipts. That ended this bug, and made 18 of the thief's entries valid in the twin. `TestNoCopyDisplacesWhatItsHostHasSaved` failed too.

**The two histories.** Servers 7 to 9 lie. In the end all ten hold the long batch *L* of epoch 1, and the epochs 2 to 4, which take its numbers. Epoch 2 has the sealed receipts of servers 0 and 4 to 9.

1. The host crashes, and saves epoch 2 on 0 and 4 to 9. The thief gives *L* to server 1, which lacks epoch 2, and to the liars. Repair spreads both, and the host saves 3 and 4.
2. The thief gets server 0's receipt for epoch 2, and that server gets a new disk. The host saves *L* on 0 to 3 and 7 to 9, and dies. The thief has 4 to 9 sign for epoch 2. Repair spreads both, and he saves 3 and 4.

The receipts of *L* are only on the host. `TestTheTwinOfALongRival` plays both.

No new proof can be added to epochs that are stored already. For those, a fork is the most that can be said truly.

**In detail.** A thief with a copy of a host's memory, and three liars, can fork what the host saves after the theft. Both branches are exported apart, and neither is valid, since [the histories look alike](../../docs/threat-model.md#a-thief-on-a-host).
The fork [reaches as far as his numbers do](long-rival-forks-later-epochs.md), which for a quiet host can be all the rest of the life.
With only its disk, he and three silent liars can have [all its later epochs withheld](silent-liars-withhold-after-a-theft.md). So can three servers that are merely down. No rule of a rebuild can tell that from a history in which his checkpoint is the one that opens.
With the host's receipts file its own entries are valid, unless the file is from before the theft, or more than
262,144 epochs later, or he has also written megabytes of rivals into that epoch, or the host died before it had sealed the receipts of its next checkpoint.
While servers that hold the host's epoch after a crash are away, a rebuild without that file can [return as valid what he has added to the epoch before](rival-valid-while-the-epoch-after-a-crash-is-awaited.md), with the verdict `incomplete` or `damaged`. Given a file of his own, it can meanwhile withhold the last epoch from before the theft, and says to rebuild without the file. With over 16,384 false receipts he can make the part after the theft very slow to rebuild.

**An independent tester checked the argument,** by reading. It is sound for unmarked epochs that are already stored. The quorums and the faults were checked, but the histories were not replayed on e74b3cf8. A test that plays both histories makes them from the same copy of the host, so its comparison of the two can hardly fail. Only its pinned outcomes test anything.
