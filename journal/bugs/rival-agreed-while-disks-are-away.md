# While their disks are not mounted, servers agree on a rival of a confirmed entry

Fixed.

**How it showed.** Seven or more servers started without their `--disk`, or with a wrong `--remote`. A host was then put back to a snapshot, and was told that its entry was saved, under a number that was confirmed already. Once the disks were back, a rebuild said `damaged` and returned neither entry.

**Cause.** The search for rivals goes by outlines, which leave out what a missing object has. A server that has lost records gets its votes back from its peers, but here the peers lacked the same. Statements, consents and answers about votes all asked what was awaited. Voting did not.

**Fix.** After each search for rivals, the ledger also compares the record with the spans that the indexes of missing objects list. It puts off a rival of those, and any batch at one of their positions, since an index has no batch's name. Four places concluded "no rival here" from outlines, and all now do this: the vote for an offer, the answer about a late echo, the peer check of an unmarked record, and the word that answers a host's challenge.

Asking what is awaited at that moment, as was first proposed, would not do. For up to a second after a disk's return nothing is awaited, while the ledger still remembers the epoch as it was without the disk. So the comparison covers every object that has been missing since the start.

The other places that say "nothing is held" were read, and were right. Lists, statements, fetches and consents to cuts ask what is awaited. A life's enrollment and its last epoch, which registrars and retirement go by, come from the indexes. A block that is found damaged, or a file that is lost with its index, still makes its server one of the three faulty ones (R16).

**Cost.** Nothing but one atomic load for each offer, until an object goes missing. After that, each life takes one more look at its indexes. At first this fix [could stop a crashed host](lost-disk-stops-a-crashed-host.md), and [did not outlast a second start](second-start-forgets-an-absence.md).

**Test.** `TestAServerVotesForNoRivalOfWhatIsOnADiskThatIsAway` in `internal/server`.

**Found by** an independent tester.
