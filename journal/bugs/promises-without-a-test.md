# Some promises and ordinary faults have never been tested

Open.

**Kind.** The tests can miss a bug, or fail by chance.

**Effect.** No test installs the .rpm, or uses a spinning disk, ZFS, a distant S3 store or a real power cut. CI runs only the shortest scenario of the promise check.

**Shown by.** No test can show it.

**Found by** a review.

**Evidence.** It was only read, at 93b3c97c. These have not been tried either:

- Promises 52 to 54 in a test, and a stall of ten minutes with delegated repair.
- A kill between a vote and its store on real processes, and a lost disk with a fleet's streams.
- In an independent check: expiry on a full disk, and a search of an emitter's memory for signing and ticket keys.
- In the promise check: torn writes, a thief with the memory, a restored authority and a confirmed retirement.
- In the simulator: inputs, a remote store, flipped bits, frozen clocks, revocations, purges and receipts files.
- `watch` with 40,000 writing hosts, `search` over days of data, compactions under full load, and a relay's restart with a whole fleet on trial.

**Cause.** Most need machines, disks or time that the tests do not have.

**What is left to try.** Try those, and the other scenarios, before a release.
