# The receipts of small batches double what is stored

Open.

**How it shows.** At 50 entries a second for each host, an entry takes 7.7 times its size on the ten disks, where it took 3.7, and four are promised. At one entry a second it takes 34 times, where it took 14. Hosts that fill their batches are hardly affected. Nothing is lost.

**Found by** the lab's workload, when the cost of [the second round](bug-thiefs-receipts-file.md) was measured.

**Cause.** A host seals the seven receipts of each batch with entries, mostly in a batch of their own (R11). They take 0.8 kB and 32 bytes for each step of seven paths, which is more than an average batch's entries.
That fix is kept, since the wrong answer was worse.

**What is left to try.** Neither was built.

- A shorter encoding would save about a sixth of the receipts. The signatures and the paths remain.
- Servers could check the receipts as the carrier arrives, and keep only its header's word that they did. A batch that four servers serve has passed an honest one, so a rebuild could believe that header.
  It changes the offers, the relays and the servers' intake, and evidence would then rest on the investigator's word for it.

**Test.** `TestAnAverageHostsEntriesTakeAtMostFourTimesTheirSize`, marked as expected to fail.
