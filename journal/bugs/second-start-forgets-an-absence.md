# After a second start without their disks, servers agree on a rival

Fixed.

**How it showed.** All ten servers started twice while their disks were away. A host that had been put back to a snapshot was then told that its entry was saved, under a number that was confirmed already. With the disks back, a rebuild said `damaged` and returned neither entry.

**Cause.** [The first fix](rival-agreed-while-disks-are-away.md) noted an absence at the moment when an object went missing. A second start takes that fact from the catalogue, and so noted nothing.

**Fix.** A start notes each absence that it restores. Those are the only two ways in which a file comes to be cut.

**Cost.** None.

**Test.** `TestADiskThatIsAwayCountsAsAwayAfterEachStart` in `internal/server/store`.

**Found by** an independent tester.
