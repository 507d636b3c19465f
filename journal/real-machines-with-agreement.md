# Agreement on real machines

**Part.** Saving.

**Subject.** What links, disks and stalls do at the fleet's rate, now that servers agree before they store.

## The questions for three machines

One machine has no link that can fill, and its servers share one disk. So we ask of one server of eight cores and two drivers:

1. What does plain TCP carry into a server, and how many of its cores does that take? The fleet needs about 290 MB/s, and 445 in the doubling.
2. What does its disk sustain, and how long does a small sync take beside large writes? A save now waits for two syncs.
3. How often does the machine itself stall?
4. Does the real server carry the fleet's batches there, and what stops it first?
