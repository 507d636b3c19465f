# Evidence can lower a cut that no hold has overtaken

Open.

**Kind.** Security.

**Effect.** An investigator who has a stolen host's keys may be able to make evidence in which the thief's epoch, in a period that has expired, passes although it has a rival. Ask for the cluster's own rebuild before you rely on entries from below a cut.

**Shown by.** No test yet. It is known only from reading, and nobody has built such a file.

**Found by** an independent tester.

**Evidence.** Both verifiers take [a lowered cut](whole-rebuild-misses-held-entries.md) without asking whether a hold contests it. The checkpoint to which it is lowered then counts as a signed cut's does, and so beats every rival.

**Cause.** `Fold.LoweredCut` checks the cut's signature, and that the epoch is a single chain below it. An honest rebuild checks more before it writes that record, and the verifiers do not repeat it.

**What is left to try.** Demand a hold that contests the cut, as evidence with a sealed hold can show, and judge that checkpoint like any other.
