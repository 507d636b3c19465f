# A server takes no notice of cgroup v1's limit, or of `memory.high`

Fixed.

**Found by** an independent tester, who made faults from public reports about similar tools.

**How it showed.** With 2 GiB in either, a server allowed itself 18 GiB. The files were stand-ins, and no kill was seen.

**Cause.** Only `memory.max` was read.

**Fix.** All three are read, from the process's group up to the top. The library automemlimit (1.0.2) reads both versions, but not `memory.high`, so it would have replaced only a part.

**Test.** `TestTheLimitOfAControlGroupIsFoundInBothVersions`.
