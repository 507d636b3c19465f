# A thief's epoch is valid while every honest holder of the host's is away

Fixed. An unmarked entry is [valid only on the word of seven servers](../only-with-agreement.md#reading-old-epochs), of which one is an honest holder of whatever the host has saved. From fewer it comes apart.

**Cost.** An honest host's old entries come apart from four to six servers too, since the answers are the same. Promise 4 now says so.

**Tests.** `TestAThiefsOldEpochIsNotValidWhileEveryHonestHolderOfTheHostsIsAway`, `TestTheTwinOfARivalWhoseHoldersAreAllAway` and `TestOldEntriesAreValidOnlyOnTheWordOfSeven`. The last two vectors of `rivals.json` hold the second verifier to it.

The rest of this page is from when the bug was open, and has the tests' earlier names. The rule that it rejects is the one that was later chosen.

**In detail.** If all four honest holders of what the host saved after the theft are away, and three liars deny it, a rebuild returns the thief's entries in its place. The verdict is `incomplete`: rebuild again with seven servers or more. No fix is possible while any four must rebuild.

**Found by** a tester who attacked the fixes for rivals, and saw that [the threat model](../../docs/threat-model.md#a-thief-on-a-host) had it and the list of bugs did not.

**How it shows.** After a theft the host saves an epoch on four honest servers and three liars. The four are away. The liars deny it and serve the thief's, as does one honest server that took that.
A rebuild returns the thief's entries as valid, with the verdict `incomplete`. What was saved before the theft is not affected.

**Cause.** No server that answers shows anything of the host's epoch.

**Why no rule mends it.** There is a twin without a thief: the host saved the epoch that is shown, four honest holders serve it, and the servers that are silent are destroyed.
Every answer is the same, and promise 4 demands those entries. With seven statements one honest holder is heard, and the thief's epoch [is withheld](rival-valid-while-holders-are-away.md).

The twin needs no fault among the servers that answer, and fits every unmarked entry of every honest host. So the only rule that ends this bug returns no unmarked entry from fewer than seven servers.
That takes promise 4 away from all that release e74b3cf8 has stored. It was built in one line. It ended the bug, and the twin then had no valid entry at all, so it was left out.
To apply it only to revoked lives would miss every theft that nobody has noticed, and take promise 4 from just the hosts that an investigator needs most.

**The two histories.** Servers 0 to 3 are silent. Servers 6 to 9 serve the epoch *A*, which has the sealed receipts of servers 0 and 4 to 9. Servers 4 and 5 serve it too. Nobody shows a rival.

1. The thief gets server 0's receipt for *A*, and that server gets a new disk. The host then saves *B* on 0 to 3 and on the liars 7 to 9. The thief has 4 to 9 sign for *A*. Then 0 to 3 go down.
2. There is no thief and no liar. The host saves *A* on 0 and 4 to 9, and 0 to 3 are destroyed.

The first takes seven servers that lie or are down. `TestTheTwinOfARivalWhoseHoldersAreAllAway` plays the answers, and holds any fix to promise 4.

**What is done.** The finding used to say only that there may be more than was found. If unmarked entries were returned, it now also says that those may be a thief's.

**An independent tester checked the argument,** by reading. It is sound for unmarked epochs that are already stored. The quorums and the faults were checked, but the histories were not replayed on e74b3cf8. A test that plays both histories makes them from the same copy of the host, so its comparison of the two can hardly fail. Only its pinned outcomes test anything.
