# An honest running host is `incomplete` for one rebuild

Open. One way to it is closed.

**How it showed.** With seven honest servers ready, and relays that drop batches, a running host was now and then `incomplete`. The finding said that the hole had been saved, perhaps during the rebuild.

**Cause.** A rebuild asks a second time for a hole. If the host fills it just after that, and the rebuild then reads a header which says so, the hole is known to be saved and is not at hand.
Entries leave a rebuild in order, so it cannot go back later.

**Fix.** The second reading of a life's last epoch could itself bring such headers. It now leaves out all that is newer than the first reading.

**Cost.** What a running host wrote in that quarter of a second is left for the next rebuild.

**What is open.** A rebuild asks again for only four holes of a life, since each costs a quarter of a second and liars can cause them while honest servers are behind. A fifth can still be `unavailable`, and so can one whose
header comes in a later epoch that is read afterwards. The verdict is true, and the next rebuild has the entries. To call such a hole an open end would let four liars pass off a loss as one.

**Tests.** `TestABatchThatIsSavedDuringTheSecondReadingLeavesAHostOpen` in `rebuild`. `TestAHostThatFillsManyHolesDuringARebuildIsOpen` is expected to fail.
